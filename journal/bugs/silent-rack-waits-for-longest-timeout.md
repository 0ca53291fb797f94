# A silent rack waits for its longest timeout

**Found by.** A rack loss on 119 machines, during a burst.

**How it showed.** Six of 15 workers were revoked after 1.8 or 3.6 s, and all recovering tasks waited for the last one's source.

**Cause.** Contended and starved workers have longer timeouts. Those were shortened only after most of the rack had been revoked.

**Fix.** While a whole rack is silent, its workers [share the shortest of their timeouts](../silent-racks.md#options-for-the-timeout).

**Test.** `SilentWorkerTest.wholeSilentRackGetsTheShortestTimeoutOfItsWorkers`.
