# A view that was added after a topic's repair counted each rejection twice

**Found by.** An independent tester (a model).

**How it showed.** The input topic was recreated and repaired, and an update added a view. 100 invalid records then raised `rejected_count` by 200.

**Cause.** The added source has no gaps, so its offsets are of generation 0. `EarlierGroups` compared them with the earlier group's gaps, which omit
that whole generation, and concluded that the earlier group had not counted the record.

**Fix.** It translates each Kafka offset into the earlier group's generation first.

**Test.** `EarlierGroupsTest.recordIsSharedIfTheViewWasAddedAfterTheTopicWasRecreated`.

**Cost.** None. Records that were already counted twice stay so.
