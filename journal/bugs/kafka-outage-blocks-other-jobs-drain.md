# One job's Kafka outage stopped the drain of all jobs

**Found by.** An independent tester (a model).

**How it showed.** Two jobs read from different Kafka clusters, of which one was down. After 75 s, a drain had moved no task of either job.

**Cause.** A source's preload waits for Kafka, and such preloads took all of the drain's slots.

**Fix.** Each job has its own share of the slots. Skipping the preload instead would move a healthy source to a worker that cannot reach Kafka.
Rebalancing is described below.

**Test.** `PlannedMoveTest.stalledPreloadsOfOneJobDoNotStopTheDrainOfAnother`, and `reproductions/upgrade/kafka-outage-blocks-other-jobs-drain`.

**Cost.** A worker with over 8 jobs runs more than 8 moves at once.

## Rebalancing and recoveries

The stalled preloads also kept a new worker from getting other jobs' tasks. A job with a preload of over 30 s now takes no slot from the others (`stalledPreloadsOfOneJobDoNotStopTheRebalancingOfAnother`).
The new worker then gets most of its share from those jobs.

A new worker also got no recoveries for 5 minutes, because it had not reached that Kafka. It now gets them if all workers miss the same service (`newWorkerGetsRecoveriesWhileAllWorkersMissAKafkaCluster`).
A worker in quarantine after a revocation still waits until the outage has lasted 5 minutes.
