# A second cluster could take a reserved result topic

**Found by** the developers (models).

**How it showed.** By reading the code. The holder's transaction log partition had to be without a leader.

**Cause.** [An earlier fix](lost-response-refuses-submission.md) looks for holders in a list of transactional ids, which omits such a partition without an error.

**Fix.** Before and after the list, `AdminSession` describes 961 unregistered ids with consecutive hash codes, so every partition must answer.
Braid has no permission to describe the transaction log itself.

**Test.** `DepartedBrokerIT.reservationHoldsWhileItsTransactionLogPartitionHasNoLeader`.

**Cost.** A contended or repeated reservation fails as unavailable while any partition of that log has no leader.

**Second fix.** A list can still be incomplete if a partition changes its leader between the two checks. So the winner also registers a decision id
with a fixed name, and a new contender that finds it gives up without a list (`TopicReservationTest`). Only simultaneous contenders, and
reservations that an earlier release holds, still depended on the list.

**Third fix.** A contended reservation now proves that its list is complete. After its holder id, it registers 961 sentinel ids that cover every partition of the log.
A broker that lists a sentinel also lists the earlier ids of that partition. A list that lacks a sentinel fails the submission as unavailable.

**Test.** `TopicReservationTest.reservationOfAnEarlierReleaseHoldsIfTheListOfIdsOmitsItsHolder` and `simultaneousContendersDoNotSucceedWithAnIncompleteList`.
The leader change itself was never produced on real brokers. `reproductions/kafka/lost-response-refuses-submission` runs the new requests against one.

**Cost.** A contended or repeated reservation that finds no other holder registers those ids once for each topic and cluster. That takes a few seconds, and Kafka keeps them for 7 days.

**Replaced.** A [marker in the topic](../topic-reservations.md) has since replaced these ids and their tests, which closes what remained.
