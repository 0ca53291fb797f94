# Publishing from memory, or only what is checkpointed

## The problem

A published row must never be retracted (P2). Braid publishes from memory, and pays with a lease check and a barrier after each
restart (R5 to R7). The usual design publishes only what a checkpoint holds. It needs no barrier, so an owner can answer while a
source is down. The first choice was made [by arithmetic](single-task-recovery.md#publishing-from-memory).

## The other design

Commit `4d21ca0` has it, behind `-Dbraid.publishIntervalMillis=N`, and the next commit removes it. An owner checkpoints every `N` ms.
At the same instant it takes its frame for the sink and copies the rows that readers have asked for lately, and it releases both
once the checkpoint is confirmed (R11). A restarted owner does not wait for heads.

That favors the design. A complete version would keep a second value of every changed row, where this one makes a key's first read
wait. Partial tasks still send from memory. And it could no longer fall back from a corrupt checkpoint without retracting rows.

## Measurements

```
bin/braid-benchmark freshness --engine-cores 6 --workers 3 --rate 200000 --sellers 20000 --warm-up 16s --steady 6s --window 4s \
  --hold 5s --store-latency 30ms --faults restart-aggregate,kill-worker,store-outage --jvm-option=-Dbraid.publishIntervalMillis=500
```

These ran on a busy machine at different times, the second column when it was busiest. The first column had 200,000 sellers.
Times are in ms, over HTTP / in the topic, and every run was exact. Two runs of an earlier version, which never forgot a key that
had been read, did not finish within two minutes.

| | From memory, two runs | Every 500 ms | Back to back (`N` = 1) |
| --- | --- | --- | --- |
| Steady p99 | 38 / 131, 37 / 132 | 1,413 / 2,123 | 487 / 684 |
| PUTs a second | 31, 32 | 55 | 143 |
| Cores | 2.4, 2.6 | 3.0 | 4.4 |
| An owner restarts, worst event | 152 / 274, 156 / 236 | 1,928 / 2,014 | 972 / 996 |
| A worker is killed | 1,032 / 1,146, 923 / 1,076 | 2,501 / 3,445 | 1,833 / 2,187 |
| The store is away for 5 s | 89 / 208, 118 / 203 | 10,494 / 11,327 | 7,585 / 7,783 |

On the idle machine, one run each, with 4 workers on 8 cores, no outage, and `--warm-up 10s --steady 4s --window 2500ms`:

| | From memory | Every 500 ms | Back to back |
| --- | --- | --- | --- |
| Steady p99 | 32 / 127 | 680 / 691 | 327 / 483 |
| PUTs a second, and their MB | 31, 2.0 | 58, 3.5 | 148, 6.4 |
| An owner restarts, worst event | 146 / 255 | 798 / 1,274 | 614 / 629 |
| A worker is killed | 906 / 970 | 1,554 / 2,000 | 1,328 / 1,504 |

## The choice

From memory. I had expected the other design to win at least the recovery, for lack of a barrier. It answers sooner, but with old
rows: a new event still needs the replay, and then one more checkpoint. A checkpoint takes a PUT and a heartbeat round, so even back
to back it cannot reach 100 ms. In a storage outage every key stops.

The request counts understate the difference, because at this rate Braid checkpoints by volume about once a second. At 75 events/s
a task it does so every 30 to 60 s, while the other design would still write 2 to 7 times a second for each owner.
