# Recovering large state, and a lost rack

## The problem

A rack holds 300 tasks and 225 GB, and the store needs 22 s to deliver that. Active keys should be fresh within 5 s. The
store had passed its simulation, but had never held large state on real processes.
[docs/performance.md](../docs/performance.md#large-state) describes the benchmark.

Every figure here is a single run, and was exact. Pairs are p99 / maximum in milliseconds. The *quiet* machine has 32 AMD
EPYC cores. The *busy* one is of the same size, with the load average that is given.

## The alternatives

`bin/braid-benchmark rack-loss --warm-up 40s --directory /dev/shm`, on the quiet machine. A reload takes 24.3 s.

| Design | Active, HTTP | Active, topic | Cold read, with the outage | Cold, topic | All local | GETs | Healthy PUT |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Download everything first (commit 3f80436) | 26,194 / 27,923 | 26,374 / 28,113 | 26,233 / 27,792 | 26,486 / 28,244 | 28.2 s | 5,714 | 44 / 54 |
| Lazy, `--no-restore-budget` | 1,505 / 7,717 | 2,018 / 8,882 | 8,471 / 9,860 | 20,302 / 25,798 | 25.8 s | 39,930 | 50 / 58 |
| Lazy with the budget | 2,041 / 2,424 | 3,517 / 4,116 | 2,084 / 2,413 | 20,294 / 27,815 | 28.0 s | 28,708 | 60 / 103 |

The warm standby cache ran on the busy machine (load 21 to 40), unpinned, with `--standbys --task-mb 8 --store-mb-per-s
100`: 9.3 MB a task and a reload of 28 s. So it is a similar rack loss, and not the same one.

| Design | Active, HTTP | Active, topic | Cold read, with the outage | Cold, topic | All local | GETs | Healthy PUT |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Standbys | 2,169 / 2,309 | 3,795 / 4,099 | 2,176 / 2,286 | 3,918 / 4,217 | 2.5 s | 323 | 81 / 81 |

Active keys are no fresher with standbys, but cold ones are as fresh as they. The log then also has the standbys' GETs and
LISTs under healthy tasks' prefixes.

**Lazy restore with the budget is the default.** Of the three without standbys, only it keeps every active key under 5 s.
Without the budget the download ends 2 s sooner and the active keys' p99 is better, but the worst of them, and cold
reads, wait 8 to 10 s. I expected healthy checkpoints to suffer without the budget. They did not: the proxy caps each
direction apart, so this benchmark cannot show that. Standbys double the disk space and read everything that is written,
all the time. What they buy is cold keys for half a minute after a rack loss, so they stay a switch.

A cold key that no reader asks for reaches the topic only with the download, unless the 3% of bytes for background
lookups cover it. The scaled state makes that harsher than in production: 3% of 16 MB is 120 blocks.

## All four on the same rack loss

`bin/braid-benchmark rack-loss --directory /dev/shm` on the quiet machine, one run at a time, on commit e5af38d. That has the
[window](restore-window.md), but not the changes of [restore-cpu.md](restore-cpu.md). Its driver could give workers unequal numbers
of loops. Each time is the worst event or read.

| Design | Active, HTTP | Active, topic | Cold read | Cold, topic | Off the path | All local | GETs | Healthy PUT |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Download first (3f80436 applied) | 25,040 | 25,109 | 223 | 25,089 | 865 | 25.5 s | 4,813 | 39 |
| Lazy, `--no-restore-budget` | 3,430 | 3,951 | 293 | 25,768 | 1,625 | 26.0 s | 13,167 | 43 |
| The same, with another seed | 3,851 | 4,055 | 340 | 25,889 | 1,488 | 26.0 s | 13,317 | 45 |
| Lazy, with the default budget of 10 GiB/s | 5,245 | 5,495 | 599 | 25,727 | 1,721 | 25.9 s | 13,279 | 98 |
| Lazy, with the true bandwidth as the budget (`--declare-bandwidth`) | 4,159 | 4,484 | 146 | 28,510 | 1,704 | 28.9 s | 17,053 | 52 |
| `--standbys` | 2,188 | 2,575 | 47 | 2,575 | 935 | 2.7 s | 315 | 32 |
| The default on commit 0cd6b64, median of three | 2,339 | 2,478 | 323 | 25,100 | 878 | 25.3 s | 13,248 | 45 |

The default budget is 50 times this store's bandwidth, so its row and the two above it should be alike. Earlier runs of the default
ranged from 4,125 to 5,130 in the topic, and I take the difference for noise. With six survivors the window alone prevents a storm,
and a binding budget buys only quicker cold reads. It stays on for large clusters, where 300 workers each have a window of their own.
That case was not measured.

The default now matches the standbys' figures for active keys and events off the path, without their disk space and steady reads.
Standbys were not measured again, and should have gained too. They remain the switch for cold keys.

## What the first runs found

The first recovery of 750 MB (commit 61a9042, busy, load 48) took 17.7 s, where the bandwidth allows 1.9. At load 185 it
took 112 s. The request log showed the download at about 12 MB/s for its first seconds. I changed the following together,
from reading the code against that log, and did not measure the changes apart.

| Finding | Change |
| --- | --- |
| The owner polled every unloaded row for its sink every 10 ms. Past the lookup limit, each poll copied and hashed the key. | The poll period grows by 500 ns a queued row, and a poll of a waiting row reads only its flags. |
| The download waited for the preload of cold rows, 1.2 GB of them. | Only whole runs within the store's share are preloaded: 209 MiB. |
| A reader fetched one run's index after another, behind all background fetches. | It fetches all at once, and first. |
| A key that became active after the last checkpoint is in no recent run. Its lookup waited behind every replayed key. | A key that changes twice gets a middle priority. |
| The pool of long keys never released a page, so evicted keys stayed on the heap but left the account. | Cells are compacted like rows. |

The same recovery then took 5.8 s (busy, load 60), with active keys at 1,528 / 1,631 over HTTP.

The topic's worst active event was still at 5.9 s. I suspected two causes and removed both. A backfilled batch combines
a key's two events into one delta, which hid the second change. And the benchmark counted a cold key's first event as
active if it came just before the kill.

In the first rack loss (busy, load 170), segments under an eighth of the full size bypassed the budget, and requests took
7 s. The shared disk may explain much of that. Those segments are now paced, ahead of the large ones. Pacing the indexes
with them failed a test, because the indexes of old runs then delayed the newest run.

## CPU limits a rack on one machine

The first quiet rack loss had twelve workers on 12 cores, the disk in place of `/dev/shm`, and the default budget of
20,000 requests a second. State was local after 29.0 s, but active keys took 10,698 / 16,205 over HTTP, and events off the
path 6,218 / 9,814. The log had 3,000 block GETs a second, which took up to 2.6 s. On the busy machine, `top` showed about
6 cores in the JIT compilers of the nine survivors, and up to 4 in the S3 client's threads.

The table above has eight workers on 22 cores and 1,000 requests a second. I changed all of that at once, and no product
code. Production's survivors have a machine each, and its budget is 10 requests a second for each worker. But a small
cluster with few cores and a slow store has to lower `--store-requests`.

## What still missed

[restore-window.md](restore-window.md) continues from here.

At 758 MB and 3 GB, the worst active event in the topic takes 2.2 and 2.5 s, and the worst cold read 346 and 539 ms. At
3 GB the worst active event over HTTP takes 1.6 s. In the first two seconds of that restore, background lookups fetch
106 MB of indexes, and a GET takes up to 130 ms. A reader needs two in a row. That is the likely cause, and is not proven.
Two ideas are untried: fewer background index fetches at a time, and a bound on the lookups that one step starts.

With a second rack lost, the worst active event in the topic took 5.2 s. The worst event off the path, 0.8 and 1.1 s in
the topic, is within P3 but more than 250 ms above normal.
