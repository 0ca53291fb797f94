# The job behind a deduplication reported fresh rows while that was down

**Found by.** An independent test.

**How it showed.** With the deduplication cancelled, the counting job was `running` with a lag of 0 and a current `complete_through`, and no example alert fired. Its rows lacked all new events.

**Cause.** The second job sees only the intermediate topic, where a stopped writer looks like a silent producer. A cancelled job has no metrics.

**Fix.** A coordinator knows both jobs. It reports the reading job as `degraded` with `input_job_behind` while the writing job is not running, or its topic is not known to be complete through the last 10 s
(`InputJobMonitor`). `BraidJobDegraded` then fires. An independent test found that the third job of a chain was missed, so the check follows the writers transitively. The manual says that the second job's `complete_through` refers to its own input topic.

**Not built.** Holding the second job's `complete_through` back would also protect its windows from expiring during the first job's outage. The time would have to reach the second job's sources from the first job's owners.
In the topic it would take records that every consumer receives, since an idle topic must advance it too. Through the coordinators it would take a new field in the workers' protocol, and would miss jobs on different clusters. Neither was tried.

**Test.** `InputJobMonitorTest` and `DeduplicationIT`.

**Cost.** A job is `degraded` until the cancelled job that wrote its input is resumed or deleted.
