# Recovering aggregate tasks paused the sources

**Found by:** An independent tester (a model).

**How it showed:** Two of three aggregate tasks returned after 130 s, at 100,000 events a second. The keys of the third stood still for 10.3 s during their replay.

**Cause:** A source pauses while most responsive aggregate tasks are behind (R4), and it counted those that were still recovering.

**Fix:** A task that has been behind ever since it subscribed counts only if no other responsive one exists. The models leave out R4, so only the simulation checks this rule.

**Test:** `OutageTest.recoveringMajorityDoesNotPaceTheSources`, `reproductions/faults/recovering-majority-pauses-sources` and `reproductions/faults/worker-loss-pauses-sources`.

**Cost:** A recovering majority now shares the sources' CPU time with the live input, as a minority always did, so its replay can take longer. That was not measured.
