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
reservations that an earlier release holds, still depend on the list.
`TopicReservationTest.reservationOfAnEarlierReleaseHoldsIfTheListOfIdsOmitsItsHolder` shows that, and is expected to fail.
