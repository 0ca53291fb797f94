# A second cluster could take a reserved result topic

**Found by** the developers (models).

**How it showed.** By reading the code. The holder's transaction log partition had to be without a leader.

**Cause.** [An earlier fix](lost-response-refuses-submission.md) looks for holders in a list of transactional ids, which omits such a partition without an error.

**Fix.** Before and after the list, `AdminSession` describes 961 unregistered ids with consecutive hash codes, so every partition must answer.
Braid has no permission to describe the transaction log itself.

**Test.** `DepartedBrokerIT.reservationHoldsWhileItsTransactionLogPartitionHasNoLeader`.

**Cost.** A contended or repeated reservation fails as unavailable while any partition of that log has no leader.

**What remains.** A list can be incomplete if a partition changes its leader between the two checks, or if the log has over 961 partitions.
A new contender requests three lists in 2 s, and all would have to miss the holder.
