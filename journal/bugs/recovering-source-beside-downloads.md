# A recovering source shares its worker with many downloads

**Found by.** A rack loss on 119 machines, with 750 MB a task.

**How it showed.** The last source shared two cores with eight restoring owners and a sink. Half of the tasks had restored after 3.2 s, and all waited for it until 6.4 s.

**Cause.** A lost source chose its worker first, but the owners then counted it as one restore like any other.

**Fix.** A worker that restores a source or sink [takes fewer large downloads](../silent-racks.md#options-for-a-recovering-source-or-sink).

**Test.** `TaskPlacerTest.lostOwnersAvoidTheWorkersOfLostSourcesAndSinks` and `lostSourceAndManyOwnersStayApartWhenTheirRackIsRevokedInTwoWrites`.
