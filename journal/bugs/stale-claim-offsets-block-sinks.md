# A claim's required offsets outlive the input topic, and block all sinks

**Found by:** An independent tester (a model).

**How it showed:** While a job was cancelled, its input gained a partition, the coordinator was replaced, and the topic was recreated with its original
partition count. After the repair, HTTP counted 6,000 events, but the result topic stayed at 1,000 (`reproductions/operator/stale-claim-offsets-block-sinks`).

**Cause:** The claim required an offset of a partition for which the job never got a source, so no owner passed its `ClaimBarrier`.

**Fix:** The repair that replaces the input topic drops the required offsets beyond the job's sources. The operator has accepted the loss of those records.

**Test:** `RepairOperationTest` and the script.

**Cost:** None.
