# The dashboard's data

## Problem

The page needs trends, a map of up to 40,000 tasks, and live keys, from any node. The existing routes do not suit polling:
`GET /v1/jobs/{job}` and `/tasks` make a coordinator ask every worker about every task, for each request. With 40,024
tasks, `/tasks` was 20 MB and took 0.8 s and 1.2 CPU-seconds of the coordinator. That process also grants the leases.

## Options

| Option | Result |
| --- | --- |
| The page polls the existing routes, and keeps the history | Not built. One viewer polling each second would take more than a core, and whoever opens the page after an alert sees no past. |
| A worker assembles the data | Not built. The page would be empty when no worker lives, and requests through different nodes would each start a poll of their own. |
| Statistics travel on heartbeats | Not built. It would put monitoring data on the path that decides leases. |
| A coordinator caches one overview, and asks the sources' workers and 32 others | Built first. |
| The same, and each worker reports only its sources and 32 aggregate tasks | Chosen. |

I first assumed that bounding the workers bounds the cost, which holds at 20 tasks a worker. A real job with 40,024 tasks
on three workers showed otherwise, because those three reported every task. These are single runs on a shared machine, with
an idle job and a local cluster's coordinator (C1 only), as CPU time from `/proc`:

| Coordinator | No client, 20 s | 100 requests in about 21 s | Uncached reply |
| --- | --- | --- | --- |
| Bounded workers | 0.35 s | 4.45 s | 0.51 s, 231 KB |
| Bounded workers and tasks | 0.33 s | 1.30 s | 0.29 s, 231 KB |

So open pages cost about 5% of a core at that size, however many there are. I did not profile that rest. It includes
listing all tasks on the coordinator's loop for each refresh. The price is that freshness is a sample in large jobs, and can
miss one slow task. The alert on `complete_through` covers every task.

No run had 2,000 real workers. `OverviewCacheTest` checks that 132 would be asked, and the browser test uses a stub.

## The map

40,000 elements would be slow and unreadable, and a canvas needs its own hit testing. So a large cluster has one tile for
each worker, and at most 24 cards of at most 200 tasks. On the real job above, a search took 14 to 38 ms in Chromium.

## Smaller decisions

- Each coordinator has its own history, so a worker forwards to the same one for as long as it answers.
- The first version listed the first eight hot keys that it had seen. The demo has about 40 within 20 s, so a new celebrity
  could stay out of the table. The page now reads up to 100, and ranks them by the growth of their versions.
- Killing a process is a route of the demo's own listener. An option on nodes would leave that code in production.
- `JSON.parse` rounds integers above 2^53. Rows are parsed with the numbers' source text.

## A stuck counter

The page showed neither the owner of a key whose owner was down, nor the difference between a stale key and an idle one.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who owns a key that does not answer? | The 503 of `paths` has `owner`. | A 200 with unknown `partials` breaks clients that wait for the 200. Hashing in the page repeats the routing logic. |
| Which clock gives a row's age? | The time of the overview's last sample plus the time since it arrived. That understates the age by up to one refresh interval. | The browser's clock may be wrong by minutes. |
| Is the serving node paused? | A warning after 3 s, while the request continues. | A request timeout of 3 s would never load a large overview over a slow link. |
| How many workers should there be? | Those listed, and those that the job lost in the last 15 minutes. | Counting lost workers for good never turns green where replacements have new ids. |
| How wide is a recovery's bar? | Each has the full width, beside its total. | A logarithmic scale distorts the shares of the phases. |
