# A sink is lost together with its owners

**Found by.** An audit of the runs on 30 machines.

**How it showed.** After the loss of several workers, the topic took up to 16 s where HTTP took 8.7 s.

**Cause.** A sink that is lost with an owner reads back all records since that owner's checkpoint, and placement ignored the owners' racks.

**Fix.** From 256 workers on, a sink [prefers a rack without its owners](../silent-racks.md#sinks-and-their-owners-racks). A smaller cluster has none, so the delay remains there.

**Test.** `TaskPlacerTest.sinksOfALargeClusterStartAndRecoverOutsideTheRacksOfTheirOwners`.
