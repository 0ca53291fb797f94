# Bulk downloads follow the CPU time that is left

## The problem

In a rack loss with 750 MB a task, each 2-core survivor downloaded 5 GB and was 5 to 13% idle for 30 s, while the store was half idle.
Its task loops waited for a core five to six times as long as they ran. Over half of the time was in the kernel, for a network tunnel
and the disk cache's pages. The [window](restore-window.md) does not prevent that, since it always admits one more full segment.

## The options

| Option | Verdict |
| --- | --- |
| A lower priority for the threads of downloads | Not built. It governs neither the kernel's threads nor a tunnel. |
| A rate that follows idle time alone | Not built. Work of a lower priority leaves no idle time, although it delays nothing. |
| A rate that follows the event loops' run queue delay, while few cores are idle | Chosen: `DownloadPacer` and `CpuPressureMeter`. |
| A pause while a task of the worker does not publish yet, for at most 3 s | Chosen: `RecoveryPause`. It was not measured apart. |
| During that pause and under pressure, one large recent segment at a time | Measured and left out. Its differences are within the noise, and active keys wait for those segments. |

## Measurements

`rack-loss --workers 4 --aggregates 24 --task-mb 300 --rate 3000 --partitions 8 --engine-cores 4 --store-mb-per-s 600 --warm-up 35s`, with
`-XX:ActiveProcessorCount=1`. A throw-away relay on the engine's cores spent 15 ns on each downloaded byte, in place of the tunnel. The broker, MinIO
and the driver had two cores, and builds at idle priority ran beside them. The runs of the first three rows alternated, and those of the last followed.
All are of commit ceb0a38e with only this change, so without the [lookups of unpublished rows](cold-keys-after-restore.md). Every run was exact.

Times are milliseconds in the topic, whose normal median was 90 to 103. The loops' wait is the mean from 4 to 16 s after the placement.

| Three runs each | A loop waits for a core | Off the path, median | Off the path, worst | Active, worst | All local, in s |
| --- | --- | --- | --- | --- | --- |
| Before | 35, 37, 40% | 117, 120, 119 | 983, 1,500, 1,270 | 1,788, 2,643, 2,082 | 20.4, 22.0, 19.6 |
| A minimum of 8 MiB/s a core | 17, 18, 20% | 105, 101, 106 | 1,125, 1,029, 1,550 | 1,644, 1,436, 2,312 | 30.1, 30.8, 30.8 |
| The same, and one recent segment at a time | 18, 19, 16% | 104, 104, 110 | 981, 1,099, 704 | 1,779, 1,927, 1,562 | 29.5, 30.1, 30.4 |
| A minimum of 24 MiB/s a core (kept) | 24, 25, 32% | 106, 106, 110 | 1,575, 1,013, 1,622 | 2,113, 1,794, 2,186 | 22.8, 21.3, 23.4 |

The load ended after 25 s, so the slower downloads finished on a quiet machine. Two earlier single pairs on three cores, which were 80% busy before
the fault and had other thresholds, contradict each other: the worst event off the path went from 4,019 to 3,285, and from 2,210 to 3,109.

**The worst event did not improve.** I had expected old runs to cause the delay of the first seconds. But they already waited for the recent runs.
The first second has the same 95 MB with and without the pause: recent runs and about 200 indexes, which keys wait for. The JIT compilers
take more CPU time than the task loops then. On the real machines, the worker of the last source had fetched 140 MB after 2.8 s, and only 50 MB
more after 4.5 s. So pacing is unlikely to shorten the restore of metadata much. It has not been measured on those machines.

**My first minimum was too low.** With a relay that costs almost nothing, 250 MB a task and a store of 100 MB/s, other work kept the loops waiting. The pacer
then slowed a download that was not the cause. In single runs, all state was local after 1.22 times bytes over bandwidth before, 2.04 with 8 MiB/s a core, and
1.33 with 24. The target is 1.25. Those cores were not idle, and no run on an idle machine was made. At the cost of a byte on the real machines, the
minimum takes about a quarter of the CPU time by calculation.

## What is not covered

The simulation has no model of CPU time, so its workers have no pacer. After a planned move, the successor reads and verifies the preloaded
segments from its disk, and that is not paced.
