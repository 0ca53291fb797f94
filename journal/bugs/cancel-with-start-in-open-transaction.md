# A cancellation reported no final checkpoint if an added view started in an open transaction

**Found by.** An independent tester (a model), as a lead.

**How it showed.** A view was added with a `start_from` time inside an open transaction. `braid cancel` then exited with 1 and reported no complete final
checkpoint. The resumed job was exact, so only the report was wrong.

**Cause.** `JobStop` and `StopAlignment` took the added source's start offset for input that the job had read. The first view's source cannot pass the last
stable offset, so it counted as lagging.

**Fix.** A source that is still at its start offset sets no stop offset for the others. It can itself still lag. It sends the position 0, so that no source
reads on while the coordinator considers the stop complete.

**Test.** `AddedViewCancelTest.startOffsetInAnOpenTransactionIsNoStopOffset`, and `reproductions/reports/cancel-with-start-in-open-transaction`.

**Cost.** None.
