# Rows covered less after Kafka and the workers had failed together

**Found by.** An independent test. An audit disputed that it had no fix.

**How it shows.** Kafka loses the end of a partition while all workers are down, and the job has no sink, or its sink is silent. Versions fell, and the job was `running`. After a memory snapshot of Kafka, reads
and one transaction preceded the sink's report.

**Cause.** Nothing outside the tasks recorded how far a source had sent.

**Fix.** The coordinators keep each source's position. [Sent positions](../sent-positions.md) has the design, its cost and what remains.

**Tests.** `SentPositionScheduleTest`, and `reproductions/known/input-truncation --no-evidence`.
