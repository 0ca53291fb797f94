# A deposed Kafka leader's end offset can be accepted

**This bug is open.**

**Found by.** The developers (models), by reading Kafka's source. It has not been seen on real processes.

**How it shows.** A recovering task reaches an isolated former leader, but not its successor. The partition was meanwhile reassigned, its
`min.insync.replicas` was lowered, or a replica was elected that had only just joined the in-sync set. Rows can then cover less than before,
until the worker reaches the new leader.

**Cause.** The [confirmation](../kafka-end-offsets.md) takes the replicas and the in-sync set from brokers whose metadata can be outdated.

**Why it is not fixed.** Those brokers give exactly the answers of a healthy partition, so only Kafka's controller can tell the difference. No
request with topic permissions gets a leader epoch from it. Waiting for every replica would cover two of the three cases, but one dead broker
would then block all recoveries. A sink now [stops](input-truncation-lowers-versions.md) instead of writing the lower version.

**Test.** `LeaderConfirmationTest.aLeaderWithAnOutdatedInSyncSetIsNotConfirmed` is an expected failure.
