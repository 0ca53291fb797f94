# Simulation seeds that had failed without a recorded cause

**Found by.** The developers (models). A seed's trace changes with the code, so each was replayed on the commit that recorded its failure.

| Seed | Commit | Replay | Cause and fix |
| --- | --- | --- | --- |
| -31000047 | b8861e1 | Fails: a row of an added view lacks offset 0 of a recreated topic. | A fault of the simulation. Its update started the view at the old topic's offset 5, whereas the server asks Kafka for the new topic's offsets. cfd3b0c corrected that. |
| 472 | b50a863 | Fails: windows do not expire. | A fault of the simulation. The earlier input rules rejected the events that were to advance the time. It fails on a785bb1 and passes on the next commit, 8f6c2a5. |
| 57292 | f38108c, 57b55b1 | Passes, but needs about a minute to converge. | Probably its restore budget of 20 KiB/s, together with the [waits for credit](../convergence.md) of a store with 4 KiB. |
| 41387 | f38108c, 57b55b1 | Passes. | Unknown. The failing run must have used code that was not committed in that form. It has the limits of the seeds that [scanned one spilled row at a time](../convergence.md). |
| -96538 | None | Not replayed. | It needed an uncommitted change that gave damage seeds windows. `MemoryChecker` had found segments and their indexes, which are [outside the budget](../store-overhead.md). |

None of them shows a wrong row of Braid's, so they have no test.
