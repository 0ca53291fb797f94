# What the fixes since release 0.5.0 cost

About 100 bug fixes had never been timed, and the changes for lost racks and slow workers followed them. The question was whether they had slowed anything.

## Result

| | Release (`b6ee4b15`) | Now (`ce0d9c91`) | Verdict |
| --- | --- | --- | --- |
| A healthy owner's rows while a sink looks up versions on a slow disk | 50 to 53 s | 0.2 s, on `ceb0a38e` | Gain |
| Cores at 2 million events/s | 5.14 (5.10–5.58) | 4.79 (4.50–4.91) | Gain |
| Active keys in the topic after a kill, 3 GB a task | 1,300 (1,287–1,770) ms | 1,121 (946–1,143) ms | Gain |
| **All state local after a kill, 750 MB** | 2.8 (2.7–3.1) s | 4.5 (4.3–4.7) s | **Loss**, also at 75 MB and 3 GB |
| **The worst cold key in the topic, 750 MB** | 2,684 (2,664–2,871) ms | 4,359 (4,124–4,429) ms | **Loss**, likewise |
| **Off the path of a kill at 500,000 events/s, HTTP** | 127 (126–154) ms | 177 (167–184) ms | **Loss**, within the goal. The topic loses 58 ms. |
| **A pause at 500,000 events/s, HTTP** | 1,175 (1,149–1,175) ms | 1,274 (1,210–1,286) ms | **Loss**, within the goal. The topic is unchanged. |
| **The first job on new JVMs, thousands of events per CPU-second** | 291 (260–304) | 257 (245–291) | **Probably a loss** of about a tenth |
| The third job | 570 (517–623) | 548 (512–600) | Inside the range |
| Cores at 500,000 events/s | 2.43 (2.35–2.51) | 2.33 (2.33–2.46) | The ranges overlap |

The loss for cold keys is attributed to [the pacing of downloads](download-pacing.md) by elimination, and that commit was not timed alone here: `3a51b003` and the lookups of unpublished rows
(`8ade3243`, before its rebase) both had all state local after 2.9 and 3.2 s on a quiet host. The causes of the three smaller losses were not found.
On a backlog, a result partition now gets about 24 commits where the release made 9, and the broker uses about 15% more CPU time. That may explain the first job.

## Method

The machine was a VM with 32 AMD EPYC cores and 128 GiB that ran only these benchmarks, two or three at a time on disjoint cores. The commits alternated, three times each, with equal seeds.
The commands are those of [Performance](../docs/performance.md). Every run that finished was exact, and no freshness run that reported it restarted a task that no fault had hit.
Cells list the runs in order. Times are in milliseconds, and a fault's figure is its worst event.

Two things distorted early runs. The host was sometimes busy, so that the cores waited for 76 to 94 s in a run, and those runs are marked ‡. And the first run on a new VM was slow:
one passed a limit of 200 s and gave no figures. Later VMs first wrote 48 to 96 GB to `/dev/shm`, in case the first use of memory was the cause, and that did not recur.

## At 500,000 events/s

| | Release | `ce0d9c91` |
| --- | --- | --- |
| Cores | 2.43, 2.51, 2.35 | 2.46, 2.33, 2.33 |
| Steady p99, HTTP / topic | 59, 60, 58 / 180, 182, 177 | 58, 56, 58 / 175, 170, 177 |
| A source restarts | 105, 98, 76 / 230, 220, 193 | 112, 93, 96 / 215, 198, 215 |
| Off its path | 94, 113, 102 / 201, 232, 218 | 91, 85, 96 / 208, 184, 225 |
| A worker is paused | 1175, 1175, 1149 / 1414, 1488, 1502 | 1210, 1286, 1274 / 1420, 1484, 1431 |
| Off its path | 183, 179, 214 / 302, 321, 294 | 179, 182, 190 / 264, 283, 254 |
| A worker is killed after that | 345, 414, 292 / 591, 555, 395 | 367, 339, 341 / 528, 497, 496 |
| Off its path | 154, 126, 127 / 305, 269, 258 | 177, 184, 167 / 345, 318, 327 |

On `f5bacaec`, the restart of an owner or a sink, a killed coordinator and a slow worker had medians at most 20 ms above the release's.

## At peak load

| | Release | `ce0d9c91` |
| --- | --- | --- |
| Cores | 5.14, 5.58, 5.10 | 4.91, 4.50, 4.79 |
| Steady p99, HTTP / topic | 49, 52, 51 / 218, 249, 216 | 47, 46, 47 / 207, 203, 220 |
| A source restarts | 169, 104, 84 / 397, 316, 240 | 157, 88, 142 / 329, 227, 274 |
| Off its path | 65, 86, 65 / 406, 297, 232 | 70, 62, 71 / 272, 230, 300 |
| A worker is paused | 1511, 1535, 1408 / 1873, 2403, 1846 | 1970, 1614, 1394 / 2296, 1754, 1591 |
| Off its path | 191, 257, 173 / 485, 846, 448 | 302, 165, 177 / 785, 545, 440 |
| A worker is killed after that | 632, 751, 848 / 876, 1008, 1139 | 856, 685, 757 / 1304, 969, 1078 |
| Off its path | 119, 126, 145 / 257, 388, 398 | 156, 149, 150 / 503, 393, 394 |

The medians of the pause and of the kill's other paths over HTTP are above the release's range. The pause is probably noise, because the release took 1,466 to 1,730 in six other runs.
Both commits miss the goals in the topic, and those of both worker faults. In three other runs `f5bacaec` used 4.68, 4.84 and 4.59 cores, and the release 5.56, 5.05 and 5.18.

## On a backlog

The figures are thousands of events per CPU-second, except in the last four rows.

| | Release | `ce0d9c91` |
| --- | --- | --- |
| First job, 8 cores | 260, 291, 304 | 257, 291, 245 |
| Second | 455, 530, 525 | 454, 518, 486 |
| Third | 517, 570, 623 | 548, 600, 512 |
| Flink's third job in the same run | 576, 505, 611 | 602, 647, 519 |
| Third job on 2 cores, million events/s | 1.37, 1.26, 1.29 | 1.40, 1.57, 1.39 |
| On 4 | 1.99, 2.44, 2.32 | 2.06, 2.35, 2.04 |
| On 8 | 3.29, 3.47, 3.77 | 3.21, 4.03, 3.01 |
| On 16 | 4.66, 5.97, 4.66 | 5.42, 5.44, 5.08 |

The runs on 2, 4 and 8 cores began together, so Flink, which followed Braid, had a quieter machine. The third runs had 37 and 22 s of waiting for the host.
Earlier, `71dc372c` reached 582, 635 and 675 while Flink ran at the same time and reached 472, 533 and 581, which is 1.16 to 1.23 times. Release 0.4.1 reached 423, 520 and 569 then.
`71dc372c` was not timed again, so these runs do not show how much of the lower ratio is the method, and how much a loss since that commit.

## A killed worker with large state

All processes shared 8 cores. The second commit is `8d77fc17` for 75 MB, and otherwise `ce0d9c91`. Each cell has the release first.

| | 75 MB | 750 MB | 3 GB |
| --- | --- | --- | --- |
| Active, HTTP | 773, 703, 538 / 642, 711, 676 | 728, 678, 564 / 703, 728, 658 | 975, 763, 1044 / 790, 673, 783 |
| Active, topic | 1020, 969, 826 / 769, 1346, 1181 | 1067, 1074, 668 / 944, 982, 860 | 1770, 1300, 1287 / 1143, 946, 1121 |
| Cold read | 126, 140, 130 / 143, 208, 327 | 257, 266, 216 / 186, 226, 169 | 550, 509, 293 / 360, 409, 292 |
| Cold, topic | 1020, 1085, 942 / 1726, 2217, 2049 | 2871, 2664, 2684 / 4124, 4429, 4359 | 9147, 8707, 8801 / 9841, 9306, 10093 |
| Off the path, topic | 512, 529, 360 / 290, 409, 356 | 557, 465, 295 / 410, 399, 314 | 534, 410, 545 / 450, 384, 434 |
| All state local, s | 1.2, 1.3, 1.0 / 1.9, 2.4, 2.2 | 3.1, 2.8, 2.7 / 4.3, 4.7, 4.5 | 9.4, 8.8, 9.1 / 10.4, 9.8, 10.2 |
| GET requests | 288, 242, 245 / 514, 822, 790 | 775, 867, 778 / 1094, 1105, 1354 | 2999, 2888, 2921 / 3251, 3006, 3162 |

At 75 MB, cold reads and active keys in the topic are also slower than the release's range. With 8 cores for Braid alone and 750 MB, `8d77fc17` had all state local after
3.5, 3.7 and 3.4 s, and the release after 2.7, 2.9 and 2.6. Active keys then took 650, 585 and 534 over HTTP against 579, 485 and 474, so pacing gained nothing there.

## The bug fixes alone

`ceb0a38e` has the fixes, and none of the changes for lost racks. The first peak runs' topic figures are void, because the driver's reader was millions of rows behind.

| | Release | `ceb0a38e` |
| --- | --- | --- |
| First job on a backlog | 169 ‡, 259, 263 | 232 ‡, 241, 240 |
| Third job | 362 ‡, 539, 572 | 491 ‡, 542, 560 |
| Cores at 500,000 events/s | 2.88 ‡, 2.30, 2.25 | 2.85 ‡, 2.30, 2.41 |
| A kill at that rate, topic | 764 ‡, 440, 449 | 788 ‡, 633, 508 |
| A source restarts at peak load, topic | void, 303, 320 | void, 361, 430 |
| A healthy owner's worst row while its sink's disk takes 0.5 ms a read, s | 53.4 ‡, 50.6, 50.4 | 0.2 ‡, 0.2, 0.2 |

The kill and the restart looked like losses, which was a wrong guess. In a repetition the kill took 450 and 412 in the release, and 373, 385 and 495 with the fixes.
Six restarts took 307 to 1,011 in the release, and nine took 232 to 386 with the fixes.

## Single changes

| Change | Benchmark | Before | After |
| --- | --- | --- | --- |
| The first change against [a recovery's convoy](recovery-convoy.md) | `rack-loss --task-mb 1 --aggregates 800 --workers 4 --partitions 4 --rate 40000 --heap-mib 1500` on 8 cores: active keys over HTTP | 3792, 4434, 5438, 6164 | 4965, 4982, 5742 |
| Its first two changes | The same | The same | 4844, 4303, 4787 |
| The same | `source-cost`, median ns | 285, 286, 276, 268 | 251, 274, 262 |
| [Lookups of unpublished rows](cold-keys-after-restore.md) | `recovery --task-mb 750`: cold keys in the topic | 2956 ‡, 3081 ‡, 2676 | 5693 ‡, 3145, 2779 |

None of these differs by more than the noise.
