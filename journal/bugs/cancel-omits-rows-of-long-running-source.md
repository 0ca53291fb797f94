# A cancellation omitted rows after a source had run for long

**Found by.** An independent tester (a model).

**How it showed.** The coordinator and a sink's worker rebooted, and the job was cancelled before it had its claim again. The command exited
with 1 after 48 s, and the topic lacked 1,022 events.

**Cause.** A stopping source reads up to the offsets that a claim requires, unless they are a backlog away. It measured that distance from
the start of its epoch.

**Fix.** It measures from its current position.

**Test.** `ClaimScheduleTest.cancellationDeliversItsRowsIfTheClaimIsAcquiredAfterTheSourcesHaveStopped`, and
`reproductions/upgrade/cancel-omits-rows-of-long-running-source`.

**Cost.** None.
