# A result topic kept a row that a partial task's gap had lowered

**Found by.** An independent tester (a model).

**How it showed.** A worker with an owner and one of its partial tasks was killed, and the partial task was reset with `repair --accept-loss`. HTTP served version 15,099
of a hot key, and the topic's last row stayed at 15,403 until the key's next event.

**Cause.** An owner sends all its rows only if it skips a gap itself. Here it had lost an unsaved slot, and the gap named only the partial task, which never sent that row again.

**Fix.** A sink task asks for all rows of a partial task's owners after any gap of that task, as after a loss that a sink has found (`OpenGaps.omitsSplitEvents`).
The owner's own check could not do that, because it must precede the first frame, and the owner publishes its other keys before the repair.

**Test.** `AcceptedLossTest.resultTopicGetsTheRowThatAPartialTasksGapHasLowered`, for a reset and for deleted records, and `reproductions/operator/topic-keeps-row-after-partial-reset`.

**Cost.** After such a repair, the sinks read their partitions from the start for each of those owners, even for one that has not restarted. Their rows wait meanwhile.
