# The result topic omitted a row after a lowered one

**Found by:** An independent tester (a model).

**How it showed:** `repair --accept-loss` lowered a key from 466 to 465, and a new event raised it to 466 again. HTTP returned 466, but the topic
stayed at 465, while the job was `running`.

**Cause:** A sink leaves out a row that equals its key's last record in the scan. The scan serves the whole snapshot, and one more frame if a notice
ends that snapshot, but it did not reflect the sink's own records. That is harmless only while versions rise.

**Fix:** When the sink encodes a record for a key that a scan has, it marks that entry as superseded, and never again leaves out a row because of it.

**Test:** `TruncationScheduleTest.topicGetsARowThatEqualsTheOneBeforeALoweredRow`, `WrittenVersionsTest.markSupersedesOnlyItsOwnKey`, and
`reproductions/operator/topic-omits-row-after-lowered-row`.

**Cost:** About one bit for each key of a scan, outside the memory budget, and a second lookup in the block that was just read.

**Review:** The fix missed [later scans and aborted transactions](scan-finds-superseded-record.md).
