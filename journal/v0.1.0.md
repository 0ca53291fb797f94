# The baseline, v0.1.0

The tag `v0.1.0` is commit `e9339abfe1503f4252e6e0b4fe05c89f7a505cad`. Later versions are measured against it.

The machine was an otherwise idle VM with 32 AMD EPYC cores, 125 GB of memory and OpenJDK 17.0.15. All Braid processes
shared 8 cores. These two commands ran alternately, three times each:

```
bin/braid-benchmark freshness --steady 10s --window 5s \
  --faults restart-source,restart-partial,restart-aggregate,restart-sink,kill-coordinator,kill-worker
bin/braid-benchmark --steady 5s --window 10s --faults pause-worker
```

Each worker fault thus hit a balanced cluster. The windows are shorter than the standard 30 s. Every recovery ended
within its window, so the maxima are comparable with a standard run's, but a fault's p99 is higher than it would be over
30 s. Every run was exact, and no task restarted that a fault had not hit. The driver lagged by 15 ms at most.

## Freshness at 500,000 events/s

Each cell is p99/max in milliseconds.

| Window | Events | HTTP, run 1 | 2 | 3 | Topic, run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady, first command | cold keys | 81/130 | 47/89 | 46/77 | 149/211 | 135/163 | 135/171 |
| | hottest key | 84/116 | 59/86 | 53/77 | 158/196 | 139/164 | 140/153 |
| Steady, second command | cold keys | 43/58 | 44/53 | 43/64 | 133/155 | 137/159 | 138/161 |
| | hottest key | 53/64 | 53/69 | 52/63 | 135/142 | 140/156 | 144/163 |
| `restart-source` | on path (13%) | 91/111 | 82/124 | 89/137 | 164/216 | 142/195 | 143/216 |
| | off path | 87/111 | 42/57 | 42/56 | 157/212 | 134/151 | 134/159 |
| | hottest key | 101/124 | 55/106 | 47/93 | 167/203 | 138/167 | 139/170 |
| `restart-partial` | off path | 60/84 | 38/49 | 40/65 | 139/191 | 131/148 | 132/155 |
| | hottest key | 67/96 | 45/61 | 48/59 | 151/187 | 135/144 | 136/150 |
| `restart-aggregate` | on path (17%) | 71/95 | 50/88 | 55/78 | 163/204 | 149/186 | 146/181 |
| | off path | 67/107 | 46/88 | 50/87 | 151/223 | 132/165 | 133/179 |
| | hottest key | 85/126 | 65/100 | 66/106 | 204/243 | 142/180 | 149/187 |
| `restart-sink` | on path (21%) | | | | 171/210 | 134/177 | 132/147 |
| | off path | 99/145 | 41/54 | 40/52 | 164/253 | 133/168 | 134/152 |
| | hottest key | 113/139 | 49/54 | 48/55 | 161/192 | 141/177 | 136/153 |
| `kill-coordinator` | cold keys | 80/107 | 42/66 | 39/47 | 152/231 | 133/168 | 137/190 |
| | hottest key | 77/107 | 50/60 | 46/55 | 141/162 | 137/150 | 137/146 |
| `kill-worker` | on path (52%) | 889/1018 | 889/945 | 899/1021 | 1051/1226 | 1034/1161 | 1026/1203 |
| | off path | 170/273 | 175/222 | 132/161 | 224/325 | 236/314 | 163/232 |
| | hottest key | 858/913 | 897/951 | 881/932 | 1031/1073 | 1059/1107 | 975/1024 |
| `pause-worker` | on path (52%) | 2218/2393 | 2405/2579 | 2430/2607 | 2379/2632 | 2592/2811 | 2639/2940 |
| | off path | 135/154 | 167/249 | 138/174 | 155/248 | 229/364 | 182/301 |
| | hottest key | 2289/2391 | 2473/2569 | 2493/2596 | 2430/2532 | 2703/2804 | 2627/2742 |

The engine used 3.0 to 3.8 cores in the steady windows.

## Throughput

50 million events, on cold JVMs, committed every second:

| Run | Events per CPU-second | Events/s | Engine CPU-seconds | Broker CPU-seconds | Rows |
| --- | --- | --- | --- | --- | --- |
| 1 | 291,070 | 2,071,241 | 171.8 | 30.9 | 17,268,661 |
| 2 | 328,494 | 2,364,591 | 152.2 | 26.5 | 17,147,780 |
| 3 | 335,008 | 2,346,035 | 149.3 | 27.4 | 16,988,058 |

That is a third of the goal of 1,000,000 events per CPU-second.
