# The independent check of release 0.6.0

A model that wrote none of the product listed the promises from the brief and the manual, and checked them on real processes. It read the product's code only after
the main script had passed. All runs had at most six cores of a shared machine. No run violated P1, P2, P4 or P5.

```sh
scripts/package-distribution /tmp/braid-check
BRAID=/tmp/braid-check/bin/braid PYTHONPATH=reproductions/jobs/lib reproductions/run-isolated reproductions/jobs/combined-features
```

[The manual](../docs/black-box.md#all-features-together) describes that script. It prints the number of checks of each promise, so an empty check is visible.

## The promises

| Promise | Source | Check |
| --- | --- | --- |
| Each acknowledged event is counted once, through kills, pauses and lost disks. | Brief, P1 | Each key's last row in six topics and four exports equals the script's own total. |
| An invalid record is counted once in `rejected_count`. | P1 | Both jobs' counts are exact in the end. |
| No row goes back on any node, and versions strictly rise in a topic. | Brief, P2 | All rows of a key form a chain, and no read is below an earlier read or result record. |
| Events off a failed path are published within 2 s of normal. | Brief, P3 | Each event of 48 sellers, over HTTP and in a topic of 32 partitions, in three single faults. |
| A recovery restarts no other task. | Brief, P4 | The epochs of both jobs in those faults. Reported planned moves are excused. |
| A recovery reads only that task's state. | Brief, P4 | **Not repeated.** The black box's scenario `local-recovery` covers it. |
| A row is exact for a prefix of each partition, and a recovering key is never absent. | Brief, P5 | Every row has a count for each partition, and a sum of fingerprints. |
| A split key is neither counted twice nor missing. | Brief | Its final row is exact. In earlier rows only 60 events of each key are identified. |
| `complete_through` is true. | P5 | Every row that has one. |
| Several topics, Avro with two schemas, `UNNEST` and imported totals count exactly. | Feature pages | They are the input of all checks above. |
| A copy of an id within the retention is dropped, and the written record equals an input record. | deduplication.md | Every id, with a retention of 15 s. |
| A window is kept for its retention, and stays expired. Merged windows equal one window. | windows.md | Every reply. A range that may still change is checked only against bounds. |
| A ranking is sorted, and omits no key up to `ranked_through`. A prefix omits no key. | rankings.md | Every reply. |
| An added view or sink gets everything. A dropped one stops, and changes no other. | jobs.md | Final rows, a 404, and no record after the drop. |
| An appended aggregate counts exactly from its `start_offsets`. | jobs.md | Every row that is a prefix. |
| An erased key never returns, and gets one tombstone. | erasure.md | Reads, the export and the topic. The removal from the store is **not checked**. |
| A rescale, a backup, a copy and `--from` keep all of this. | Their pages | The same checks continue through them. |
| All of this holds with TLS, and with state beyond memory. | security.md, memory.md | Every request uses TLS, and 288 MB of rows exceed the workers' `state` areas. |
| The state of release 0.5.0 opens whole. | CHANGELOG.md | `--upgrade-from` |

The script has one broker, a directory as its store, no input transactions and no network cuts. The black box has those.

## Runs

| Commit | Run | Outcome |
| --- | --- | --- |
| c16208e5 | `combined-features --seed 1` | An error of the script ended it before any check. |
| c16208e5 | Seed 2 | Only "job catches up" failed (1). |
| 41309417 | Seed 3, with `--upgrade-from` 0.5.0 and `--from-copy`. Erasures are checked from here on. | Pass |
| 8e2b4509 | Seed 4 | Only "job catches up" failed (1). |
| 1dd6c2af | Seed 5. Drops are checked from here on. | Pass |
| bd39497a | Seed 6, with `--upgrade-from` 0.5.0. Appended aggregates are checked from here on. | Pass |
| c10b04bc | Seed 400040, in 305 s. An earlier start on four cores was stopped after 14 s, to give it six. | Pass |
| 9996096a | Seed 862443, with `--upgrade-from` 0.5.0 and `--from-copy` | Pass |
| 8e2b4509, 96e75434 | 600,000 JSON records, a fifth of them mutated, in four jobs. The second run had zstd batches of three sizes. | Rows and rejections equal those of `braid run` in 0.5.0 (2). |
| 9672dc92, bd39497a, 9996096a | 1.5 million events for 455,000 keys on heaps of 256 MiB, with erasures, deduplication, a rescale, kills and held tasks | Exact, with no repeated version, tombstone or id |
| 0e87c583 | Three brokers and result topics of 32 partitions. Four times, a broker was cut from its followers and then killed. | Exact. The sinks logged ten times that a new leader might lack their rows. |
| bd39497a | Three updates append text, distinct and numeric aggregates. All nodes are killed twice in the phase `switching`. | Exact |
| 96e75434 | `braid-blackbox run --seed 9101 --overlap 2 --rate 1000`, with windows, exports, and faults of brokers and workers | P1 to P5 pass. |
| 0e87c583 | The same with seed 9102, `--partitions 32 --rate 2000`, restarts of tasks, and no exports | P1 to P5 pass. |
| 066d202b | `braid-blackbox run --seed 9103 --rate 1000 --duration 200s`, with all features and faults of any kind | **P3 fails** (3). The others pass. |
| 71dc372c | `bin/braid demo --duration 30s` in a fresh clone | Exact |
| 71dc372c | The archive runs the README's job on 1,000,000 events, after its checkout was moved away. | The sellers' versions add up to 1,000,000. |

1. The script demanded a `lag_ms` below 500 ms, which nothing promises, and seed 4 showed 686 ms. It now demands that the lag is shorter than the time since the last event.
   Seed 2 did not print its lag. All final rows were exact in both.
2. In the first run, `braid run` refused two of the jobs for their mixed time units, so only two were compared.
3. While no fault was active, 1,005 events were up to 4.1 s late over HTTP, and 413 up to 4.8 s in the topic. `complete_through` was up to 12.5 s old. All printed examples directly follow the job's start or the loss of all nodes,
   which is a [known issue](bugs/late-events-after-loss-of-all-nodes.md). During each single fault, no event off its path took over 2 s. The run was not repeated.

The four kinds of runs between `combined-features` and the black box used throwaway scripts. The README's `mvn verify` did not run here, because it takes longer than these cores allowed. CI runs the same tests.
In the completed runs of `combined-features`, the worst event off a failed path took 0.43 s over HTTP and 0.56 s in the topic.

## Late rows after a kill of all nodes

An earlier run had rows 34 and 41 s late after `kill-all`. These runs used `braid-blackbox run --faults kill-all --workers 3` at the default rate, on three saturated cores.
Each figure is the worst event of the first kill, in the topic.

| Seed | d7ffb5e9 (0.4.1) | Later commit | Method |
| --- | --- | --- | --- |
| 11 | 33 s | 42 s on c16208e5 | One after the other |
| 12 | 23 s | 37 s on 70aa5d25 | At the same time, on different cores |
| 13 | 46 s | 50 s on bd39497a, and 42 s with the old JVM options | One after the other |

**Delays of that size are not new.** Six JVMs take 11 to 16 s to start on those cores, and cold code then replays the input. All runs were exact.
But the later commit was slower in all three pairs, by 4 to 14 s, so a smaller regression is likely. Two causes fit, and neither is proven.
The inspected owner had no checkpoint yet at the kill in any run of the later commits, and had one in each of d7ffb5e9. The compiler's thresholds are also lower now.
On six cores, `combined-features` had all tasks running 15 to 26 s after such a kill.

## Second reading

| Change or claim | Verdict |
| --- | --- |
| `ExpiryChecker` forgets a parent's count at its split. | Accepted. It forgets one value, once, and the sum over all children must still be exact in the end. Nothing checks that the view's total does not fall in between. |
| `LargeTopicWriterIT` replaces `IdempotentAppendIT`. | It is stricter, because it delivers delayed requests. The deleted tests concern only the removed appends. |
| `TruncationScheduleTest` waits for the owner. | It is stricter, and no assertion has changed. |
| The simulation exempts dropped views and sinks. | Accepted. Their rows must still be exact and rise, and all other views keep every check. A dropped view's unresolved prefix checks are skipped. |
| A restored Kafka without a checksum, or with a deleted batch, has no fix. | Confirmed. |
| Nor has a memory snapshot that only a result topic reveals. | **Refuted.** The source could read the topic itself. The case is now listed as not fixed. |
| The nine [older proofs](known-issues-audit.md#no-possible-fix) | They were only read. Numbers 6, 16 and 22 hold only if the opposite cost is refused: expired rows that stay, or a `complete_through` that stops. |
