# Large batch reads leave a buffer on each event loop

**Found by:** An independent tester (a model).

**How it showed:** A worker with 256 MiB and 8 event loops exited at the seventh consecutive batch read of 1,000 keys of 16 kB
(`reproductions/core/large-batches-retain-buffers`).

**Cause:** A query was limited to 1,024 keys, but not by bytes, so it had 16 MB. Each loop's `Outbox` kept a buffer of the size of
its largest message, outside every memory area.

**Fix:** A query takes no further key from 1 MiB on. An `Outbox` drops a buffer above 1 MiB when it flushes, whatever the message.

**Test:** `ReadRetryTest.longKeysAreSplitIntoQueriesOfAboutOneMebibyte` and `OutboxTest`.

**Cost:** A step that sends a message of about 1 MiB or more allocates the buffer again.
