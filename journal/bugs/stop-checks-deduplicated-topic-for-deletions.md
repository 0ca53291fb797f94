# A stop ended a deduplication job once its topic had lost an old record

**Found by.** An independent test.

**How it showed.** After the ordinary retention had deleted one record of the result topic, every stop and cancellation exited with 1 and reported lost rows. The log advised `retention.ms=-1`.
With that setting the next stop stored a rewrite of the topic, and the job failed for good.

**Cause.** `ResultTopicMonitor` exempted such topics from its periodic check, but not from the check at a stop.

**Fix.** Both checks ask `mustRetainRecords`. A stop still checks that the topic exists. A job that an earlier release has already ended in this way stays failed.

**Test.** `DeduplicationIT.eachPaymentCountsOnce` deletes a record before its cancellation.

**Cost.** None.
