# What the fixes cost

The release `da05373` and `eb99b82` ran alternately, three times each, on an idle VM with 32 AMD EPYC cores, of which Braid had 8. Every run was exact, and
restarted no task that a fault had not hit. Nothing was tuned afterwards.

```
bin/braid-benchmark throughput --events 40000000 --warm-runs 2 --directory /dev/shm
bin/braid-benchmark freshness --warm-up 25s --steady 8s --window 8s --directory /dev/shm --faults restart-source,pause-worker,kill-worker
```

| Figure | `da05373` | `eb99b82` |
| --- | --- | --- |
| Thousands of events per CPU-second, second job | 445, 520, 535 | 616, 541, 623 |
| The same, third job | 640, 784, 787 | 644, 609, 667 |
| Cores at 500,000 events/s | 2.94, 2.74, 2.64 | 3.36, 3.50, 3.39 |
| Steady p99 over HTTP, in ms | 34, 37, 35 | 34, 34, 37 |
| Steady p99 in the topic | 130, 130, 129 | 143, 144, 142 |
| A killed worker, worst event on its path over HTTP | 850, 951, 863 | 273, 225, 299 |
| The same in the topic | 1,123, 1,201, 1,112 | 434, 317, 353 |
| A killed worker, worst event off its path over HTTP | 83, 93, 86 | 138, 112, 135 |
| The same in the topic | 156, 157, 147 | 236, 199, 300 |
| A paused worker, worst event on its path over HTTP | 2,078, 2,032, 1,975 | 1,098, 1,142, 1,193 |
| The same in the topic | 2,292, 2,194, 2,126 | 1,331, 1,265, 1,381 |

By the medians, the third job's throughput fell by 18%, although the second job's rose by as much. A steady load takes 24% more CPU time, and rows reach the
topic 13 ms later. The runs do not say which fix costs what. Recoveries are faster because of the [new ways to fence a worker](recovery-time.md#the-third-round).

## With the later fixes

`da05373` and `bf941a0` ran in the same way. Every run was exact. The VM waited for its host during the first two runs of `da05373` and the first of `bf941a0`.

| Figure | `da05373` | `bf941a0` |
| --- | --- | --- |
| Thousands of events per CPU-second, second job | 329, 473, 646 | 478, 659, 687 |
| The same, third job | 394, 574, 738 | 511, 775, 728 |
| Cores at 500,000 events/s | 3.41, 3.29, 2.83 | 3.78, 2.75, 3.05 |
| Steady p99 over HTTP, in ms | 43, 37, 34 | 40, 34, 31 |
| Steady p99 in the topic | 137, 133, 130 | 151, 137, 137 |
| A killed worker, worst event on its path over HTTP | 978, 987, 916 | 358, 185, 227 |
| The same in the topic | 1,301, 1,356, 1,184 | 417, 284, 343 |
| A killed worker, worst event off its path over HTTP | 92, 123, 108 | 147, 100, 107 |
| The same in the topic | 153, 182, 150 | 321, 189, 238 |
| A paused worker, worst event on its path over HTTP | 2,059, 2,047, 2,132 | 1,283, 1,232, 1,055 |
| The same in the topic | 2,323, 2,248, 2,271 | 1,407, 1,404, 1,228 |

The undisturbed runs have about equal throughput, so they do not confirm the fall above. Rows reach the topic 7 ms later, and up to 90 ms later off a killed worker's path.

## Release 0.4.1

`da05373` and `438b3d7` ran in the same way. Every run was exact. The VM waited for its host during the first and third runs of `da05373`.

| Figure | `da05373` | `438b3d7` |
| --- | --- | --- |
| Thousands of events per CPU-second, second job | 412, 714, 594 | 663, 645, 550 |
| The same, third job | 487, 819, 629 | 640, 673, 691 |
| Cores at 500,000 events/s | 3.24, 2.83, 3.44 | 3.08, 3.03, 3.30 |
| Steady p99 over HTTP, in ms | 35, 37, 39 | 34, 37, 34 |
| Steady p99 in the topic | 131, 130, 136 | 139, 140, 139 |
| A killed worker, worst event on its path over HTTP | 1,041, 907, 974 | 290, 256, 335 |
| The same in the topic | 1,316, 1,167, 1,239 | 426, 357, 446 |
| A killed worker, worst event off its path over HTTP | 128, 89, 109 | 123, 134, 152 |
| The same in the topic | 159, 159, 155 | 242, 216, 255 |
| A paused worker, worst event on its path over HTTP | 2,179, 1,948, 2,196 | 1,159, 1,113, 1,113 |
| The same in the topic | 2,325, 2,118, 2,379 | 1,385, 1,326, 1,410 |

Against the one undisturbed run of `da05373`, the median throughput is 10% lower in the second job and 18% lower in the third. Rows reach the topic 8 ms later.
