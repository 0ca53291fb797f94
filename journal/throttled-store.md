# A store that throttles

## The problem

With 503 for a random half of all requests, healthy workers were revoked as cut off from the store, a failover took up to 5.4 s, and a task that had stopped for a planned move
stayed stopped for 2.7 s (overlap seed 2000000002). The store's scrubber also read the run of a checkpoint whose PUT was still being retried, found it missing, and wrote it again.

| Cause | Change |
| --- | --- |
| A probe counted only a success. Once the SDK's retry quota is spent, four probes in a row fail with a chance of 1 in 16. | A 503 or 429 with an S3 error code is an answer. A proxy's 503 without one is not. |
| After a failed write, a coordinator waited 150 ms, read the whole state, and wrote again. Each step could fail. A request without a reply blocked it until the timeout. | `HedgedRequest` repeats the same request after 20 ms, or beside the running attempt after 200 ms. |
| A restore's LIST and GET waited for each failure and each back-off. | They are hedged too, with four extra attempts for each worker, and only for objects of up to 256 KiB. |
| Each task has its own back-off of up to 2.56 s, so 40,000 tasks send 23,000 writes a second to a prefix that takes 3,500. | `WritePacer` spaces the writes of a whole node. `cluster/state` is exempt. |

A repeated compare-and-swap has the same tag and content, so at most one attempt takes effect. No rule changes: a failed write could always take effect later.

## Figures

All times are simulated.

| | Before | After |
| --- | --- | --- |
| `ThrottledStoreTest`: 100 failovers while half of the requests fail, mean and worst | 878 and 5,360 ms | 832 and 1,010 ms |
| The same test: a failover whose write takes 10 s | 10,010 ms | At most 1,000 ms |
| The first 400 overlap seeds, with hedging alone | 3 fail | None fails |
| `WritePacerTest`: the share of writes that are throttled, with 40,000 tasks that each write once a second | 85% | 30% |
| The same test: writes stored a second | 3,500 | 3,303 |

Six attempts at `cluster/state` so all fail with a chance of 0.07%, and before with 38%. I had expected 13% of throttled writes, which is where a doubling and a factor of 0.9 balance.
But 2,000 nodes need an interval of 571 ms, and the limit of 750 ms cuts the doublings short.

## Options that were not built

| Option | Why not |
| --- | --- |
| A prefix of its own for `cluster/state` | It has one. S3 splits prefixes when it chooses, and other stores throttle a whole bucket. |
| A write budget in the grants | It needs the store's limit as a setting. The replies already tell it. |
| A fair lock in the pacer | With more waiting threads than the timeout has intervals, each write reaches the front just as it times out. A write now fails at once if it would wait over 5 s. |
| Hedging every read | A large read that is slow for lack of bandwidth would be downloaded several times. |

## What remains

A task that has stopped for a move [still waits](bugs/store-outage-stops-moving-task.md) if the store answers nothing at all. Reads are not paced, and deletions are not batched.
A store that throttles at random, whatever its load, slows each node to one write in 750 ms.
