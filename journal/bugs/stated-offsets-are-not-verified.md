# Wrong `--resume-from` or import offsets count events twice or never

**Found by** an audit. It is fixed for a move to a mirror while the old topic is readable.

**Cause.** Braid has nothing with which to compare the stated offsets of another topic, or those of another system's totals.

**What changed.** The [final offsets](cancellation-keeps-no-final-offsets.md) of a cancellation are now stored and printed, which removes the way in which Braid itself supplied wrong ones.

**Fix.** The old topic itself is the evidence, so no format changes. `MirrorOffsetCheck` reads the record before each final offset, and the one before the stated offset. If they differ in timestamp or value,
it looks for each in the other topic, from the first offset with its timestamp. A copy of the counted record gives the right offset, and an earlier original of the other shows a mirror that lags.
Values alone would not do, because a new topic can have equal events. Each doubt passes, since a job must be able to leave a Kafka that is gone.

**Cost.** Such a submission reads up to 2,000 records of each partition, and 200,000 more where they differ. It takes up to 10 s more for each topic, or about 5 s if the old Kafka is down.

**Rejected by reasoning.**

| Check | Why it fails |
| --- | --- |
| Refuse an offset below the job's final one. | A mirror that began after the retention had deleted records, or that omits transaction markers, has lower offsets for the same records. So has a recreated topic. The right value would be refused, with no way on. |
| Compare the checksum of the source's last batch. | A mirror that produces the records again forms other batches, so a mismatch proves nothing. A match would catch the error only on a byte-identical copy. |
| Store a hash of the last counted records, and look for them before the stated offset. | It could also work once the old topic is gone, as in `braid repair --resume-from`, and is the fix left to try. It needs a new section of the sources' metadata, and a way to state that a topic has only new records. It cannot check an import. |

An import has no fix. Its file has only totals, and different sets of events give the same totals.

**Test.** `MirrorOffsetCheckIT`. `StartFromStateTest.resumeOffsetBeforeTheCountedRecordsOfAMirrorIsRefused` recreates the topic, and is still expected to fail.

**What an independent test found.** The first version refused an exact move to a mirror with more partitions, because it took any earlier record for proof of a lag. Among equal records it named the offset after the last one, and the job then omitted 50 events.
A copy now counts only if the partition counts are equal, neither topic has the record twice, and the same records precede it in both. Among equal records, a wrong offset therefore still passes.
Three wrong offsets had also passed: `earliest` on a mirror that lags, a skip in a mirror that begins after the counted records, and any offset after one record with a timestamp in the future. The check now also looks up the record at the stated offset, refuses a proven skip, and searches around the stated offset.
