# P3 fails on saturated cores and in large clusters

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** Events off the failed paths took up to 5.9 s on [30 machines](../thirty-machines.md), and every run on [64 or more
workers](../many-machines.md) failed P3. Reads through a [new worker](../new-jvm.md) were up to 3.5 s late. Several [black-box
runs](../open-problems.md#failover) failed P3 or P4 for unknown reasons.

**Cause.** Recoveries and the compilation of a new JVM share their cores with healthy tasks. That does not explain every failure.

**State.** Tasks are now placed by load, and warm-ups use only idle CPU time, but the runs on 30 machines still failed. The larger runs were
not repeated. One cause is fixed: reads [timed out in the worker's own inbox](read-times-out-in-own-inbox.md).

**Test.** `reproductions/known/recovery-without-idle-cpu` is expected to fail. With the surviving worker on a core with ten busy loops, its own events took 2.5 s,
against 0.8 s without the loops. A variant that starved a new, empty worker and read other workers' keys through it did not show the bug: 0.8 to 0.9 s in
four runs, of which three were without that fix. Large clusters need `scripts/scale-run`.
