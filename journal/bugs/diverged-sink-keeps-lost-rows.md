# Result topics kept lost events after the repair of a sink

**Found by:** An independent tester (a model).

**How it showed:** A sink failed because its topic had a higher version than the job. After `repair --accept-loss`, 149 of 150 keys differed between
the topic and HTTP, and the job was `running`.

**Cause:** That gap names only the sink and has no range. An owner sent all its rows only if its cursors preceded a gap of its own, so the topic
got only the keys that the replay had changed.

**Fix:** After such a gap, every sink task of the job asks each owner for all its rows, as after a loss in its own partitions. That also starts the
[search for removed keys](topic-keeps-removed-key.md). It asks each new epoch of an owner again until the [gap is closed](accepted-gap-hides-later-loss.md)
on that edge, and so does its own successor.

**Test:** `TruncationScheduleTest.gapOfASinkCorrectsTheRowsOfAllKeys`, which restarts all tasks at eight times after the repair,
`gapOfASinkCorrectsTheRowOfAKeyWithOnlyLostEvents`, and `reproductions/operator/diverged-sink-keeps-lost-rows`.

**Cost:** After that repair every owner reads all its rows, and every sink task reads its partitions once for each owner and once more for the
comparison. Rows wait meanwhile. A restart of either task repeats that work. A job that has such a gap from an earlier release does it once after the upgrade.

**What remains:** The rows of windows that have expired keep the lost events.
