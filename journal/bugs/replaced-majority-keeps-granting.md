# A replaced majority of the coordinators keeps granting leases in a partition

**Found by:** The developers (models).

**How it showed:** Three coordinators and a worker were cut off from the store and Kafka, and then replaced. The old worker
answered version 50 after the new one had answered 100 (`reproductions/known/majority-replaced`).

**Cause:** The old coordinators took the partition for a store outage, in which leases must continue.

**Fix:** Kafka is a second witness. A coordinator that misses the store grants nothing to a worker that has missed the Kafka
clusters of all running jobs for 2 s. That lease ends before a takeover's delay and lease period have passed.

**Test:** `ReplacedCoordinatorTest`.

**Cost:** If the store and Kafka are down together, reads are unavailable. Before, they returned the last rows. No task restarts.

**What that left:** An old side that still reaches Kafka keeps its leases. It
answers the claims' challenges, so the new side writes no result topic, but HTTP reads of the two sides can differ. A worker that
was paused during the takeover can also hold a lease for the 2 s in which it notices Kafka's silence.

No protocol both survives a store outage and replaces a silent majority [without an
assumption](../coordinator-replacement.md#what-cannot-be-had). A takeover could register in Kafka first, but then no cluster could
restart on new machines after Kafka's address had changed, and jobs without a sink would need new permissions.

## Why Kafka cannot close the rest

This is an argument, and no code was tried. Take two runs. In the first, the store is down and nothing is replaced, so the old worker must keep serving reads. In the second, the old side is cut off
from the store and from its replacements, so it must stop. It can tell them apart only by something that the new side has written to Kafka and that it reads before each lease.

A job without a sink needs no permission to write to Kafka. With that permission, the old side may still reach only brokers that are cut off with it, and that never get the write. It would have to treat
every unconfirmed read as a takeover, and so stop all reads when one broker fails during a store outage. The new side would have to wait for every job's Kafka before it fences any worker.
Each variant therefore gives up a promise.

## Second fix

The new side waits instead: [a takeover needs evidence](../coordinator-replacement.md#a-timeout-is-no-proof). In `ReplacedCoordinatorTest`,
`replacedMajorityThatIsCutOffFromTheStoreAloneBlocksTheRecovery` and `workerThatWasPausedDuringTheTakeoverIsNotFencedByATimeout` keep the two schedules that failed.
The first fix stays, for a copied data directory.
