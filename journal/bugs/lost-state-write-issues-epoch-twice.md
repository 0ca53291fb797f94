# A lost write of the cluster's state could issue an epoch twice

**Found by.** An audit, which disputed that the issue has no fix.

**How it showed.** The store loses an acknowledged write of `cluster/state`, as MinIO on one drive does by default in a power loss, and all nodes
restart. They continued from the older version, and issued the lost version's epochs again.

**Cause.** Only running nodes remembered the version.

**Fix.** Each coordinator syncs the highest version that it has read to `state-version` in its data directory, with the cluster id and the store's URI.
If its first read finds a lower version of that cluster, it exits with the cause. A coordinator that has already copied its peers' state keeps
running, and writes nothing, as before. Deleting the file accepts the older state.

Keeping the whole state on that disk, and writing it back, was rejected: a store that was restored on purpose also has older checkpoints, and only the operator knows which case it is.

**Test.** `EmptyStoreTest.coordinatorsThatHaveRecordedALostWriteExit` and `StateVersionFileTest`.

**Cost.** At most one synced file write for each version, on a thread of its own. After such a loss the cluster stays down until an operator acts.

**What remains.** The write does not delay the use of a version, so that a slow disk delays no recovery. A power loss between the store's reply and that sync, on every coordinator, still goes unnoticed.
So does the loss if the coordinators have new data directories.
