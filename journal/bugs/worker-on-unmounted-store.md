# A worker wrote its checkpoints to an empty mount point

**Found by.** The developers (models), and an independent tester (a model) reproduced it.

**How it showed.** A worker started before its directory store was mounted. A cancellation confirmed final checkpoints, and after the worker
was replaced the rows counted 740 of 1,040 events.

**Cause.** `StorageRoot` accepted the first directory that the process saw. A bucket of the same name at another endpoint had the same
effect.

**Fix.** `VerifiedObjectStore` refuses every request until the store has shown `cluster/state` with the id of the node's cluster, in a
version that is not older than the node's. The worker then counts as cut off from the store, and loses its tasks.

**Test.** `VerifiedObjectStoreTest`, and `reproductions/known/store-unmounted`.

**Cost.** One read of 64 bytes before the first request of each node.
