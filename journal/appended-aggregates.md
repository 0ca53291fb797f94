# Appending aggregates to a view

A view with one more column had to be a new view. After Kafka had deleted old input, it showed 1 order where the old one had 1,000,003.

## Layout

`RowLayout` groups words by kind, so a new counter would shift every sum. Each update therefore adds a *generation*, whose words and blobs follow all earlier ones.
The compiler gets the stored view, and assigns the same generations again at each resumption.

Sharing equal aggregates across generations would be wrong. `AVG(tax)` over a `NOT NULL` column divides by the version, which has all history, and would have given too low an average.
So a column uses the first generation that has all its aggregates, or else gets all of them anew.

| Option for mixed widths | Verdict |
| --- | --- |
| Rewrite the runs at the restart | Not built. The pause would grow with the state. |
| A width in each frame's header | Not built. A replay concatenates sections of several batches, and slots have no header. |
| Each entry names its last generation that has a value | Chosen. The number shares a varint with the key's length, so the main job's bytes do not change. |

The last option removes all ordering between restarts. Before the start offsets every new word is zero, so every entry still has the old form, whichever task writes it. Only one condition remains:
no source may count until all owners, partial tasks and sinks of the view have the new layout (`AppendPlanner`). Stored entries have a flag and their counts, because the sinks' marks follow the view's words in memory.

## Start offsets

They use the protocol of the [rule switch](input-rule-switch.md), which `specs/rule-switch.pml` checks for one switch. A source adopts the layout in place, by replacing its builder, since a restart would pause every key.
One epoch can thus propose several times, and a delayed proposal of the first switch would be too low for the second. So a proposal names its switch, and all switches of one update begin together. Only `AppendScheduleTest` covers that, not the model.

Before its offset, a switch also hides the source columns that came with it. Otherwise a replay would reject old records for a new `NOT NULL` column.

Starting at the source's position would include its backlog. But a successor does not know how far earlier epochs have read, so the proposal is Kafka's end offset.
Starting some offsets ahead would avoid the pause for the store's write, but an idle partition would then skip its next events.

## Checks

The seeds from 400000000 append a count, sums, a maximum and a text blob, once or twice. `AppendedOutputs` checks each read and each result record against the stored offsets, except after an accepted gap.
Of 450 seeds, 150 of them with damage, one failed: 400000066 exceeds the memory check with a budget of 4 KiB and segments of 256 bytes, as in a [known limit](bugs/smallest-limits-exceed-simulation-checks.md). No row was wrong.

[docs/performance.md](../docs/performance.md#job-changes-and-exports) has the times.

## Not built

- Filling the new column from the input that Kafka still has. It would need a second cursor in every receiver.
- The check for ambiguous epoch numbers, which an added view gets, for a new `TIMESTAMP` column.
- Under `strict_types`, sources that were added between a view and its appended aggregates do not check those aggregates.

## Checked by hand

On local processes with a few records, one run each, the rows were correct after an appended aggregate with `delete_when`, a ranking by the new column, a distributed view, an import,
and a start from a copy. A view with `DISTINCT ON` was dropped, and the other one still deduplicated after a resumption. **No automated test has these combinations.**

`braid-benchmark throughput --events 6000000 --warm-runs 2 --workers 1 --partitions 2 --engine-cores 0 --worker-memory 2g --sellers 50000` ran twice on each side, alternately, on three shared cores.
The warm jobs had 356 to 402 thousand events per CPU-second before the change, and 396 to 513 after it. Builds ran meanwhile, so that excludes only a large slowdown.
