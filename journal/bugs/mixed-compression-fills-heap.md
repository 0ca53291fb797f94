# Alternating compressed and uncompressed batches filled the heap

**Found by.** The developers (models), while tracing [a false crash report](killed-worker-fails-healthy-task.md).

**How it showed.** On workers of 256 MiB, one step of a source with a backlog allocated 135 to 170 MiB, and the heap held up to 252 MiB after young collections.
Its partition had two producers, one with LZ4 and one without compression.

**Cause.** `RecordCursor` dropped its decompression window at each uncompressed batch, and allocated a new one of up to 256 KiB for the next compressed batch. The reader retains the arrays of
up to 4,096 records before it trims them, so one poll could hold 512 MiB. The first guess, the skipping of aborted batches, was wrong. A stack trace at each early report showed the allocation.

**Fix.** The cursor continues in the same window after uncompressed batches. It retains that window, of at most 256 KiB, until the end of the response.

**Test.** `FetchedRecordsTest.batchesBetweenUncompressedOnesShareAWindow`: 200 batches used 100 windows, and now use one.
