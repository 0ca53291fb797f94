# One job's Kafka outage stopped the drain of all jobs

**Found by.** An independent tester (a model).

**How it showed.** Two jobs read from different Kafka clusters, of which one was down. After 75 s, a drain had moved no task of either job.

**Cause.** A source's preload waits for Kafka, and such preloads took all of the drain's slots.

**Fix.** Each job has its own share of the slots. Skipping the preload instead would move a healthy source to a worker that cannot reach Kafka.
Rebalancing still shares its slots, so a new worker can wait for its tasks until the outage ends.

**Test.** `PlannedMoveTest.stalledPreloadsOfOneJobDoNotStopTheDrainOfAnother`, and `reproductions/upgrade/kafka-outage-blocks-other-jobs-drain`.

**Cost.** A worker with over 8 jobs runs more than 8 moves at once.
