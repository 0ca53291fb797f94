# A cheap view behind an expensive one

## The problem

After an overload with a kill, a view of 300 keys was once 229 s late, long after the sources had caught up. The guess was that it waited behind a hopping view in the small
share of a loop that recovering tasks get. That guess was not needed to explain it.

The hopping view's owners fall behind, the output buffers drop batches, and those owners then live on the backfill. The backfill always served the lowest offset. A restarted
owner of the cheap view needs a higher offset, so it waited for the hopping view's whole replay. Each piece also derived all views, at the hopping view's cost.

## The options

| Option | Verdict |
| --- | --- |
| Serve the highest offset first | Not built. Views at the same offset would still go at the expensive one's pace, and the view that is further behind could starve. |
| A backfill and a buffer for each view | Not built. It multiplies readers and memory in every recovery. |
| The views take turns, and a piece derives only its view | Chosen (`BackfillTurns`). The other views' sections count as discarded, which the buffer already supports. Turns start only after 2 s and an eviction, because a shared pass parses each record once. |

A piece whose hot sets are not in the source's history still derives all views, because the detector must see them. The live reader also derives all views, so a cheap view is no fresher than its sources.

## The measurement

`reproductions/core/cheap-view-waits-for-expensive-view` sends a million events to a view with 30 windows for each event and to a view of 300 keys, on three workers and four cores. It
kills a worker without a source at 70% of the input. Each figure is one run's time from the sources' last event until the cheap view's topic is exact.

| | Before | After |
| --- | --- | --- |
| With the kill | 113.4 s | 1.2 s, and 1.8 s with the first version below |
| Without it (`--control`) | 0.9 s | Not run |

A first version of the script, with larger heaps and the kill of a fixed worker, showed only 1.2 s before the change. The time that the expensive view needs to catch up was not measured.
The simulation has no CPU time, so no schedule shows the delay. Its seeds check the batches of one view, which the mutation `r3-batch-of-one-view-serves-the-others` shows.

## A wrong first version

The next piece first waited for every receiver whose cursor lay in the last one, although a piece of one view serves no other. Views with equal cursors then waited 500 ms for each
piece, and 2 of 700 seeds did not converge in time. Now only the piece's own view counts, and a turn starts only with a piece that has deltas.
