# A worker restart cleared a sink's report of lost input

**Found by.** An independent tester (a model).

**How it shows.** Kafka [loses published input](input-truncation-lowers-versions.md), and the sinks fail because their topic has higher versions.
New events then raise each key above its version in the topic, and the workers restart. The job returns to `running` without a failure or a gap,
although nobody has accepted the loss. The topic counted 2,200 of 3,200 acknowledged events.

**Cause.** The failure that `SinkTask.commitBatch` throws is not stored. A new epoch compares the current rows with the topic again, and finds no lower version.

A source had the same fault, which the developers (models) then reproduced. If it found a truncation that no checkpoint covered, a restart of all
workers cleared its failure.

**Fix.** The coordinators store both kinds of failure in the cluster state (`InputLossPlanner`). Each later epoch of the sink fails with the stored cause.
A later epoch of the source first asks Kafka whether the lost records are back, and otherwise does the same. The repair that accepts the loss removes it.

**Test.** `sinkKeepsReportingLostInputAfterNewEventsAndARestart` and `sourceKeepsReportingATruncationAfterAllTasksHaveRestarted` in `TruncationScheduleTest`,
and `reproductions/known/detected-input-loss-is-forgotten`.

**Cost.** Each such failure takes a write of the cluster state, which has a new field. A worker that ends before its report has reached a coordinator
still loses the finding.

Other failures need no such record, by a reading of the code. Each epoch finds deleted or unreadable records, a changed topic and a corrupt checkpoint again,
and an owner checkpoints its lost rows of expired windows.
