# A worker restart clears a sink's report of lost input

**Found by.** An independent tester (a model).

**How it shows.** Kafka [loses published input](input-truncation-lowers-versions.md), and the sinks fail because their topic has higher versions.
New events then raise each key above its version in the topic, and the workers restart. The job returns to `running` without a failure or a gap,
although nobody has accepted the loss. The topic counted 2,200 of 3,200 acknowledged events.

**Cause.** The failure that `SinkTask.commitBatch` throws is not stored. A new epoch compares the current rows with the topic again, and finds no lower version.

**Status.** It is open, and no fix was attempted for lack of time. The coordinators would have to store the diagnosis in the cluster state, and keep the
task failed until `braid repair --accept-loss` clears it.

**Test.** `reproductions/known/detected-input-loss-is-forgotten` is expected to fail.
