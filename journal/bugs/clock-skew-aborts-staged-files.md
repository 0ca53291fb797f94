# A wrong clock aborted other nodes' writes to a directory store

**Found by:** A review of the code (by a model). It was reproduced only in a unit test.

**How it showed:** With two clocks over an hour apart, each write of one node deleted the other's staged files. That write was repeated, and failed after
20 attempts. No confirmed write could be lost, because a deleted file is never renamed.

**Cause:** A writer compared its own clock with the time in the file's name.

**Fix:** It compares the modification times of that file and of its own, which the file system has set.

**Test:** `DirectoryObjectStoreTest.newStagedFileOfAWriterWhoseClockIsBehindIsKept`.

**Cost:** A write reads the attributes of each staged file.
