# A source's recovery reads one object outside its prefix

**This bug is open.**

**Found by.** An independent tester (a model).

**How it shows.** A source that is killed during a backlog requests an object under `source-0.flags/`, beside its `storage_prefix`. The object
is its own, and counts stay exact.

**Cause.** The flag that releases an emit limit must survive the replacement of the task's objects by a backup, so it has a prefix of its own.

**State.** No fix has been attempted.

**Test.** `reproductions/upgrade/recovery-reads-outside-storage-prefix` is expected to fail. It needs `strace`.
