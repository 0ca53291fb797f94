# Impaired workers can keep their tasks

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** Events are late for the whole fault if a worker misses only some brokers, if its links flap in phases of under 1.5 s, or
if too many workers are impaired. A lossy or starved worker delays its keys for 4 to 8 s.

**Cause.** One broker's answer passes the probe, and [health reports](../health-reports.md) count only if they last and enough other workers
are healthy.

**State.** A cut between groups of workers is fixed: in `reproductions/known/worker-group-cut-off`, events now wait 2.4 s during a cut of 60
s. The thresholds remain, because lower ones would revoke healthy workers during an outage of Kafka or an overload.

A report for each broker was considered, and not built. Every worker would have to probe every broker to prove that it is up. A slow broker also answers
some workers long before others, and workers learn of a dead one at different times, so healthy workers would be revoked.

Of the first 2,000 failover seeds, 9 missed a bound on delays. Seeds 48, 315, 1237 and 1637 of that range have a starved worker, and seeds 1201, 1294, 1417, 1719
and 1978 have a flapping cut. A threshold of 250 ms instead of 500 ms for the threads' lag let 315 and 1637 pass, but not 48. A sink's worker with 20 ms for each action
then still kept it for 27 s. The lower threshold could also move the tasks of busy, healthy workers, so it was not kept.

Seeds 137 and 281 of that range fail on a753e232 and pass on 89b063e4. In 137, the worker of the late row's sink takes 19 ms for each action and keeps its tasks, so the row
waits 2.7 s. In 281, a link is down for 1,455 ms and up for 571 ms in turns, nobody is revoked, and an event waits 5.1 s.

**Test.** `ImpairedWorkerTest` and `PublicationDelayTest` have the expected failures.
