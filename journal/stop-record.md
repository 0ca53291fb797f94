# The stop record

## The problem

A cluster's stop lived in the coordinators' memory, and reached workers and peers as notices. The nodes that exit last must report an outcome that was
determined earlier, so `ShutdownTracker` had gained one comparison for each event that can outdate it: a later session, a missing report, a resumption, an added view,
an added sink and a rewrite. Each came from a bug. Two tests still failed: a delayed notice was taken to cover a job that had been resumed after it was sent,
and the topics of expiring windows were not checked again.

## Options

These were reasoned through. Only the last was built.

| Option | Result |
| --- | --- |
| Put the state version into the notice | It fixes the delayed notice, and keeps all six comparisons. |
| Store only the outcome | Unsafe. Tasks continued 2 s after the last notice, without a write. A delayed write of the outcome can land after that, and is then trusted if the workers crash. |
| Store the request too, and let only a write end it | Chosen. |

## The design

A `StopRecord` belongs to a running job. One write stores the request, whose id is that write's state version. A second stores the outcome and the final offsets.
Workers take both from the state: their tasks stop reading at the request, and they start no new epoch after the outcome. So a placement needs no rule.
`StateDraft` replaces the record with a new request in every write that changes the job's topology, phase, claims or input losses. The first draft only cleared the outcome,
but the coordinators keep the reports of exited workers, and those would have covered an added sink. A periodic sample of a topic's retention is no change of the job.

The coordinators remove the record when none of them has been stopping for 1 s and a worker can run tasks. Only a coordinator that hears a majority edits records,
because SIGTERM to an isolated one must not pause the jobs.

The message `ShutdownNotice`, its expiry on workers and the six comparisons are deleted.

Kafka can still delete result records after the outcome, so a coordinator checks every topic again if the outcome precedes its own SIGTERM. For expiring windows that check asked the owners
for their oldest live row. It now falls back on their last answer, which stays a lower bound. Without one it assumes that deleted rows were live.

## Cost

A stop takes two more writes of the state, and a start one. Tasks begin their final checkpoints only once the store answers. If the store fails between an abandoned stop and the removal
of its record, the jobs stay stopped until it returns. A worker whose outcome cannot be stored waits until the coordinators exit, or for its drain timeout.
A job that is submitted after the last worker's exit now makes the stop incomplete.
