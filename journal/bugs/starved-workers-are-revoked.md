# Starved workers were revoked for missing Kafka

**Found by.** The developers (models), in a [run with two workers on each core](../many-machines.md#200-machines-a-failed-rehearsal).

**How it showed.** 77 healthy workers' sessions were revoked, 75 of them for Kafka probes, and the watchdog ended nine workers.

**Cause.** The timeouts of probes and of the watchdog also counted the time for which the worker's own threads waited for a core.

**Fix.** A probe's timeout counts only while its thread runs, and a starved worker neither accuses another nor proves that Kafka is up. The watchdog gives a
call that gets little CPU time up to 2 minutes. [Health reports](../health-reports.md) has the runs on 2 cores. The large run was not repeated.

**Test.** `SlowWorkerTest`, `PartialFailureScheduleTest.starvedClusterMovesNoTask` and `WatchdogTest.checkOfAStarvedThreadCountsLess`.

**Cost.** A starved worker that is really cut off keeps its tasks four times as long.
