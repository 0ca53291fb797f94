# Snappy input with a `noexec` temporary directory ended all workers

**Found by** an independent tester (a model).

**How it showed.** Both workers exited with `UnsatisfiedLinkError`, and a job without compression stopped too.
`reproductions/reports/decompressor-unloadable` shows it on real processes.

**Cause.** Snappy loads its native library at the first read, where only I/O exceptions were caught. With zstd the source failed, but took
the intact batch for unreadable.

**Fix.** `RecordCursor` turns such an error into a failure of that source alone. The message names `java.io.tmpdir`, and the repair skips no
record.

**Test.** `FetchedRecordsTest.unloadableDecompressorIsNoFaultOfTheBatch`.

**Cost.** None.
