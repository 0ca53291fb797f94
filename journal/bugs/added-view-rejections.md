# rejected_count omitted the rejections of added views

**Found by.** The developers (models).

**How it showed.** An added view rejected 200 of 1,000 records, and the job's `rejected_count` was 0.

**Cause.** The total left out the sources of added views.

**Fix.** Those sources also count which of their records the earlier views reject, and the total [counts each record
once](../input-rules-version-2.md#decisions).

**Test.** `EarlierGroupsTest` and `RejectionHistoryTest`.

**Cost.** An added view's source evaluates the earlier views on each record that it rejects.

## After an upgrade

A checkpoint before version 4 has no count of shared records, so all its records are restored as shared. After an upgrade from release 0.3.0, a job
therefore reported 30 of its 230 rejected records (`reproductions/upgrade/upgrade-omits-added-view-rejections`).

**Fix.** In each partition, a group shares at most as many records as the earlier groups have counted. The total is then exact if the earlier views reject
nothing, or only records that the added views reject too. That bound counts no record twice.

**Test.** `RejectionLedgerTest`.

**Cost.** While the bound applies, a new record that only an earlier view rejects is taken for a shared one, and does not raise the total. The total
is still no further from the true one than before, and `view_rejections` does rise. An independent tester (a model) confirmed that: the total stayed at 200 of 350, where it had risen from 0 to 150.

## What remains

The total is too low if the earlier views reject other records of the same partition. The script with `--disjoint` is expected to fail.

An earlier checkpoint has only its counts and its last 20 rejections, and those can be equal for different overlaps. So no exact fix is possible once Kafka
has deleted that input. Two improvements were not tried: reading the retained input again, and storing each source's count at the upgrade, which would remove the cost above.
