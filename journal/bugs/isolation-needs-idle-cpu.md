# P3 fails on saturated cores and in large clusters

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** Events off the failed paths took up to 5.9 s on [30 machines](../thirty-machines.md), and every run on [64 or more
workers](../many-machines.md) failed P3. Reads through a [new worker](../new-jvm.md) were up to 3.5 s late. Several [black-box
runs](../open-problems.md#failover) failed P3 or P4 for unknown reasons.

**Cause.** Recoveries and the compilation of a new JVM share their cores with healthy tasks. That does not explain every failure.

**State.** Tasks are now placed by load, and warm-ups use only idle CPU time, but the runs on 30 machines still failed. The larger runs were
not repeated.

**Test.** There is none for one machine. In the simulation, the loss of most of eight slowed workers delayed no other key. The nearest tests
are `braid-blackbox scenario racks-lost` and `scripts/scale-run`.
