# `complete_through` passed the new events of a restored Kafka

**Found by.** The simulation, in the seeds -309899918, -309899821, -309899696 and -309899359.

**How it shows.** Kafka reuses a leader epoch while a source restarts. The source stopped within a second, but the rows' `complete_through` had already passed events that replaced the lost ones.

**Cause.** The lookup of a cursor's batch found nothing, because the partition had not regrown that far. `ChecksumCheck` then released the status, and only repeated the lookup later. In between, the partition regrew,
and the source served the receiver. The first guess, that progress precedes the lookups, was wrong: they had ended.

**Fix.** A status stays withheld while its batch is missing. The partition's monitor takes that batch as read, so a partition that stays short still stops the source. A halted source counts such a cursor for its head.

**Cost.** None without a loss.

**Test.** `RestoredKafkaScheduleTest.completeThroughPassesNoEventThatReplacesALostOne`.
