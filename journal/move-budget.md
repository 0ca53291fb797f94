# A budget for moves

## The problems

On 272 busy workers, 55 were relieved for slow round trips within three minutes, and 972 of 5,006 tasks restarted. Each relief made other workers slow.
And while a worker was lost every 30 s, rebalancing never started: it waits for 60 s without a change, or for ten minutes. One of four workers ended with 44 of 52 tasks.

## Reliefs

| Option | Result |
| --- | --- |
| A fixed number of reliefs in ten minutes | Not built. It would leave most of a lossy rack unrelieved. |
| No relief without headroom | Not built. A lossy worker in a busy cluster would keep its tasks for good. |
| Charge each relief, and refund it if the worker stays slow without tasks | Chosen. The budget is three or 0.5% of the workers, and one without headroom. |

The first version refunded a relief if the empty worker was slow at any time 6 s later. It relieved 7 workers where 3 were allowed: a link's round trip is the higher of
two samples, which are up to 8 s old, and a slow neighbor makes that stale value count again. The worker must now be slow throughout 9 s.

A fault that ends sooner than that is charged. After three of those within ten minutes, a small cluster relieves nobody until the oldest charge expires.

## Rebalancing

A shorter delay for everybody would move 40 tasks for each replaced machine, and so 2% of 40,000 tasks in ten minutes, to remove a surplus of one task in twenty.
So under repeated failures only workers above 1.25 times their share give tasks away. A worker whose last session was shorter than the delay still waits for all of it.

That left every replacement in a large cluster empty for ten minutes, since no worker there reaches 1.25 times its share. Filling them with the next lost tasks would need no planned move, but a cold JVM is the slowest
place for a restore. So a replacement now gets its share once it has been a member for the delay. The price is one planned move for each lost task, which the first choice had avoided.

Those moves must pause no key for 2 s. A real replacement with a third of a core, and so without a warm-up, got 24 tasks in batches that doubled. The first two paused for 1.0 s and the next two for 0.3 s,
but batches of eight overlapped and took up to 1.9 s. Large clusters therefore move one task, and then two every 2 s. That pace has run only in simulated time. It limits a large cluster to 8 moves a second. [Stolen time](stolen-time.md) later made those moves too slow, and large clusters went back to the first choice.

## Figures

`MoveBudgetTest`, in simulated time. [Real processes](saturated-clusters.md) later showed that the budget alone is not enough.

| | Before | After |
| --- | --- | --- |
| Workers of 30 that are relieved in three minutes, if two are always slow from their load | 10 | 3 |
| The same, with 85% of each machine used by other processes | 10 | 1 |
| Six lossy workers | Not timed | All are relieved within 20 s |
| Tasks on four workers, of which three are replaced in turn every 30 s | 47, 3, 2, 0 | 17, 17, 13, 5 |

The limit on moves off overloaded workers, 0.25% of the tasks in five minutes, has no test of its own.
