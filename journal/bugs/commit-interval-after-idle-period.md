# After an idle period, a sink wrote two rows of a key within milliseconds

**Found by** an independent tester (a model).

**Symptom.** With `commit_interval_ms` at 10,000, two rows of a key were committed 0.1 s apart.

**Cause.** The sink spaced its confirmations, and not its commits. After an idle period it confirmed a commit at once, and the
owner sent its next frame.

**Fix.** Each frame is confirmed one interval after its own commit. Frames of a spilled backlog or a fill
are still confirmed at once, so a key that changes during those can come sooner. So can the first
two rows after a restart, and the last before a stop. A first attempt also delayed the first frame of a subscription, which kept a
restarted job `recovering` for one more interval.

**Test.** `SlowSinkScheduleTest.commitIntervalHoldsAfterAnIdlePeriod`.

**Cost.** A busy key's period grows by the duration of a commit. Owners that became busy at different times no longer fall into
the same transaction. Neither effect was measured.
