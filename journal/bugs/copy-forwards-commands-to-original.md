# A copy's worker forwarded deletions to the original cluster

**Found by.** An independent tester (a model).

**How it showed.** A cluster on a copied store ran with two of its three coordinators. Deleting its 16 jobs through one of its workers
deleted 7 jobs of the original, with their checkpoints.

**Cause.** The copied state names the original's URL for each slot that is not replaced yet. A worker forwards to the first coordinator that
is ready, and no request between nodes named the store.

**Fix.** Each such request has a header with a hash of the store's URI. A node on another store answers 503, also to the probe.

**Test.** `ForwarderTest.commandOfACopyDoesNotReachTheOriginal`, and `reproductions/known/copy-forwards-deletion-to-original`.

**Cost.** 53 bytes in each request between nodes. A copy under the same URI that reaches the original's nodes is not told apart until all
its coordinators have started.
