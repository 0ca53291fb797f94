# Nodes refused an intact store after a remount

**Found by.** An independent tester (a model).

**How it showed.** After the store's file system was unmounted for 2 s, no checkpoint was taken and no task recovered until every node was
restarted.

**Cause.** `StorageRoot` identified the store by device and inode. NFS and FUSE get their device number at each mount.

**Fix.** `VerifiedObjectStore` opens the directory that has replaced the first one, and uses it once it has shown the cluster's state.

**Test.** `VerifiedObjectStoreTest.storeThatReturnsAsAnotherDirectoryIsUsedAgain`, and `reproductions/reports/store-remount`.

**Cost.** A copy that has the current cluster state passes for the store if it is put at the store's path while nodes run. Before, only a
copy into the same directory did.
