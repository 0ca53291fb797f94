# One lost Kafka response made every later submission a conflict

**Found by** an independent tester (a model).

**How it showed.** A connection closed in place of one response. The submission and all repetitions were refused, because "another Braid
cluster" had reserved the result topic. `reproductions/kafka/lost-response-refuses-submission` shows it on real processes.

**Cause.** Only the request that got epoch 0 for the lock id could register a holder id. The repeated request got epoch 1, so the lock
stayed without a holder.

**Fix.** A contender that has not won the lock waits 2 s for a holder, and otherwise registers its own. After registering, every contender
succeeds only if the lock is still at epoch 0, or if a list of all transactional ids shows no other holder. Each writes before it reads, so
at most one of two succeeds.

**Test.** `TopicAdministratorIT.completesAReservationThatWasInterruptedAfterItsLock`.

**Cost.** Two contenders can both lose, and then need a new topic. At first this fix also
[trusted an incomplete list](leaderless-log-hides-reservation.md).

**Replaced.** A [marker in the topic](../topic-reservations.md) has since replaced these ids and their tests, which closes what remained.
