# A gap that an earlier release had accepted got no tombstones after the upgrade

**Found by:** An independent tester (a model).

**How it showed:** Release 0.3 rebuilt an owner with `--accept-loss`. After the upgrade, HTTP lacked a key whose version 5 stayed in the result topic.
The key's next event wrote version 1.

**Cause:** The sink opened the stored gap, but nothing compared the topic. An owner sends all its rows only if its restored cursors precede the gap,
and a sink searches for removed keys only then.

**Fix:** `OpenGaps` recognizes an earlier release's repair by its missing leader epochs. The sink asks the owners that such a gap affects for all their rows,
as it does after a loss that it has found itself. Its checkpoint record then closes the gap, so that happens once. No format has changed.

**Test:** `GapAtUpgradeTest`, and `reproductions/operator/earlier-gap-gets-no-tombstones`.

**Cost:** After the upgrade of a job with a gap, a sink reads its partitions for each affected owner, whose rows wait meanwhile. Consumers can get tombstones
without a new repair. The earlier gap has no leader epochs, so this comparison cannot tell its loss from a later one.
