# A worker's last commit of offsets waited for other jobs' Kafka

**Found by:** An independent tester (a model), as a lead in the fix for [old group offsets](stop-after-cancel-leaves-old-group-offsets.md).

**How it showed:** In an integration test, the workers stopped while the Kafka of six jobs was down. A healthy job's consumer group did not get its final offset. Only lag tools read that.

**Cause:** The last commit had 3 s in all, and went through the jobs in turn on one thread, behind any periodic round. Each unreachable Kafka blocked that thread for 5 s.

**Fix:** An exiting worker ends the periodic round, and commits each job on its own thread. A job waits only for its own earlier commit, which could otherwise overwrite the last one.

**Test:** `GroupOffsetCommitIT.lastCommitOfOffsetsDoesNotWaitForOtherJobsKafka`.

**Cost:** An exiting worker has one more thread for each job, for the duration of its commit. Periodic commits have [their own fix](periodic-requests-wait-for-other-jobs-kafka.md).
