# Wrong `--resume-from` or import offsets count events twice or never

**Found by** an audit. It is open.

**Cause.** Braid has nothing with which to compare the stated offsets of another topic, or those of another system's totals.

**What changed.** The [final offsets](cancellation-keeps-no-final-offsets.md) of a cancellation are now stored and printed, which removes the way in which Braid itself supplied wrong ones.

**Rejected by reasoning.**

| Check | Why it fails |
| --- | --- |
| Refuse an offset below the job's final one. | A mirror that began after the retention had deleted records, or that omits transaction markers, has lower offsets for the same records. So has a recreated topic. The right value would be refused, with no way on. |
| Compare the checksum of the source's last batch. | A mirror that produces the records again forms other batches, so a mismatch proves nothing. A match would catch the error only on a byte-identical copy. |
| Store a hash of the last counted records, and look for them before the stated offset. | It could work for mirrors, and is the fix left to try. It needs a new section of the sources' metadata, and a way to state that a topic has only new records. It cannot check an import. |

**Test.** `StartFromStateTest.resumeOffsetBeforeTheCountedRecordsOfAMirrorIsRefused` is expected to fail.
