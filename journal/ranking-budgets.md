# Budgets of rankings

Independent tests ended workers or froze a ranking in six ways. Each structure had a constant size for one task, one window or one poll, and nothing
multiplied it. The options below were compared by reasoning, and only the chosen ones were built.

## Changed keys beyond their limit

A ranking needs the whole value of each changed row, and loads are slower than deltas once the state exceeds memory.

| Option | Outcome |
| --- | --- |
| Discard the candidates and scan again | The old design. It never ends if overflows recur within a scan, which took 29 s for 10 million rows. |
| Keep the candidates, and repeat a whole scan | It ends, but the list is up to two scans old. Most of a scan's time goes into decoding and scoring rows that have not changed. |
| Hold back the input | A ranking that nobody reads would slow every key. |
| Find the keys in the recent runs, as `SpilledRows` does | It needs a checkpoint first, and then a lookup for each key. A burst of 225,000 keys has more lookups than the state has blocks. |
| A bitmap of the changed hashes, and a scan that decodes only matching rows | Chosen. Its size is fixed, it depends on no checkpoint, and it degrades to a whole scan when the bitmap fills. |

The bitmap is in the order of the pages, so the scan skips ranges without a change. Keys collect again as soon as the scan starts. Otherwise a
moderate load would overflow during each scan, and the owner would never return to loading single rows. Rounds go on during the scan, but only its end advances the time.

The first version read the usual pages of about 128 KiB, and was bound by their latency. A page now loads as many bytes as the bitmap has, up to 1 MiB.
Two owners had 10 million rows each, and 450,000 random keys changed every 15 s. All processes shared four cores of a busy machine.

| Version | Age of `ranked_through` |
| --- | --- |
| Discarding the candidates (one run) | It never advanced, and was 120 s old at the end. |
| Filtered pages of 128 KiB (three runs) | Mostly 14 to 25 s just before the next burst |
| Filtered pages of 1 MiB (one run) | At most 9.4 s, and 0.2 to 0.4 s before each of six bursts |

## Candidates

A set can shrink without a scan, because its bound just rises. So a set starts at `2 * LIMIT + 8` keys, and shrinks only under pressure, to twice the keys
that the ranker asks for. Starting small would cost a scan for each growth of that count, which quadruples in each round on a skewed view.

No submission is refused, since coordinators do not know the workers' heaps. If the queried windows alone exceed the area, they take turns: a window that
awaits its scan is evicted last, and the oldest of them never. That one set has up to 4 MiB of keys, which can exceed the share.

## Polls

Polls share 10,000 queries a second. A fixed rotation would let 30 s of abandoned polls delay the one that a dashboard reads, so a poll waits as much longer as
its last read is older. The reports count toward `state` and not `requests`, because they outlive the reads and would take the half that wide rows need.

## What remains

- A new default window's first round starts with its first read. With 20,000 owners that round takes 2 s, which is the default timeout.
- `ranking_stalled` comes from the owners. A ranker that is over its rate lets lists age without a problem in the status.
