# After an owner's move, exports waited for a slow or failed sink

**Found by** an independent tester (a model).

**Symptom.** In a view with a retention, exports got 503 and sealed windows were `unavailable` for as long as the sink had not
confirmed them.

**Cause.** A checkpoint stored the seal as the highest horizon that its epoch could reach. The successor served nothing below that
bound until its own horizon had reached it, which needs the sink.

**Fix.** The bound is the time up to which the sinks had confirmed, which the horizon cannot pass while that checkpoint is
retained. An owner that may have restored an outdated checkpoint raises the bound to the backups of its partial tasks.
`specs/expiry.pml` now models the confirmation.

**Test.** `SlowSinkScheduleTest.restartedOwnerServesSealedWindowsThatItsSinkHasNotConfirmed`.

**Cost.** None.
