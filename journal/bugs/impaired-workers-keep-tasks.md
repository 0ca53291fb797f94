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

**Test.** `ImpairedWorkerTest` and `PublicationDelayTest` have the expected failures.
