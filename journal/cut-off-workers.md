# Workers that are cut off from Kafka, the store or each other

[Health reports](health-reports.md) have since replaced the timeouts and the handling of broken links below.

## The problem

On [real machines](real-machines.md) a worker without any broker kept its lease, so its sources and sinks waited for the
whole fault. The same holds for the store, without which it cannot checkpoint or recover. Moving its tasks helps only if
other workers reach the service. In an outage of the service it would turn a delay into a cascade of revocations, and
with the store away it would stop tasks that can still publish.

## Options

Only the last one was built.

| Evidence | Verdict |
| --- | --- |
| A task's own failures | A source's request fails after 5 s, and a sink's after 15 s. A partition without a leader looks the same. Once the tasks have left, nothing shows when the worker may have some again. |
| The coordinator reaches the service | That says nothing about workers. Their credentials may all have expired. |
| Coordinators ask a few workers to probe | Little traffic, but two more messages, a choice of witnesses, and another round trip. |
| Every worker always probes, and reports only failures | Chosen. A healthy worker that reports nothing is the evidence. |

At 2,000 workers the probes are 6,000 `ApiVersions` requests and 200 GETs a second, by arithmetic. The GETs would cost
about $7 a day beside the checkpoints' $695.

The difficult moments are the start and the end of a real outage, which workers notice up to one probe interval apart.
So a worker must report for two intervals, and another counts as reaching the service only if it has not reported for
that long. A probe that hangs must not delay the next, or a worker would go on reporting for the 25 s of an S3 timeout.

The worker is revoked, not drained. A drain needs a checkpoint and a job whose tasks all run.

## Results

- In the simulation (`ServiceCutTest`) a source runs elsewhere within 6 s, and the worker gets no task until it is back.
  Fifteen outages of Kafka, from 1.5 to 11.3 s, move nothing. Random runs now include both cuts.
- With real processes, one of three workers could not resolve the broker's name from its start. It reported 10 s after the
  job's submission, which is the allowance for a first answer, and was revoked 2.3 s later. Its 10 tasks moved, and no
  other. A cut in the middle of a run, and one from the store, have run only in the simulation.

## Two workers without a link

That took 7 to 9 s: 2 s of silence, 0.9 s for a failed attempt to connect, 3 s of reports, and the lease. The 3 s guarded
against reports about a peer that had merely died or paused. But such reports are ignored anyway, since the peer's last
heartbeat is older than a lease before the first of them. They now need to last 0.9 s, which is three reports. By that
arithmetic a cut takes 5 s. The silence timeout stayed, because a busy network loop can cause it.

## A move just before a revocation

Five of 100,000 seeds (667, 21492, 48377, 66167, 82227) failed P4 in one way. Placement and revocation used the same test for being
cut off. So as a cut was confirmed or expired, rebalancing moved a task to the worker, which was then revoked for having it. A worker
now gets no tasks from its first report until 1 s after its last, and is revoked only on a report that is under 0.5 s old.
