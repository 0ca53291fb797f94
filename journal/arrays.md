# Arrays and UNNEST

## Problem

The lines of a cart could not be read, so users had to flatten them in another system first. A fix must count all of a record's elements or none,
must route them alike in a replay (R1), and must cost the main job nothing.

## Design

An array column keeps the range of its JSON, which the scanner already stored, and its conversion locates the elements. So the scanner's loop is unchanged.
An element is decoded by a `RecordDecoder` of its own, and thereby gets the same conversions, letter cases and Kafka Connect types as a record.

`UNNEST` is a subscript that a loop advances: `line.item_id` compiles to `lines[ordinal].item_id`. Ordinality, outer joins and nested arrays then needed
almost no code. Each join has an inner `ExpressionProgram` with only the steps that depend on its ordinal. Views with the same joins share the loop.

These options were compared by reasoning, and only the chosen ones were built.

| Question | Option | Outcome |
| --- | --- | --- |
| A failure in a later element | Skip that element | A cart would be partly counted, and `rejected_count` counts records. |
| | Evaluate twice, and emit in the second pass | It doubles the cost of every valid record. |
| | Buffer each view's deltas | Chosen, up to 1 MiB, the limit that `HOP` has. They are emitted inside `evaluateRecord`, so no batch can end inside a record. |
| The hot-key sample | Keep every delta | 512 sampled records of 10,000 elements are 41 MB in each checkpoint. |
| | The bound of `HOP` | It assumes that each record adds the same number of distinct keys. |
| | Count only the keys of the first 8,192 deltas | Chosen: at most 128 KiB. A key that starts later in a block is split one block later. |

JSqlParser gets a reference with subscripts as one identifier. The first attempt kept its dots, and the parser refused names of more than three parts.

## Measurements

`braid run` on three cores of a shared AMD EPYC machine, in four alternating runs, in seconds of wall time. The lines have 50,000 skewed items, and the three
large inputs gave identical output.

| Input | Runs |
| --- | --- |
| 10 million lines, one in each flat record | 2.48, 3.74, 2.72, 2.50 |
| The same in carts of 5 | 3.83, 4.28, 3.62, 3.99 |
| The same in carts of 10,000 | 3.55, 4.50, 3.70, 3.10 |
| 100 carts of 5 | 0.94, 0.80, 0.89, 0.73 |
| The main job on 10 million events, release 0.4.1 | 2.68, 3.50, 3.38, 3.31 |
| The main job, with arrays in the build | 2.77, 2.98, 3.81, 3.79 |

Other builds ran on the machine, so the main job's evaluator was also timed alone, as the median of 600 passes over 20,000 events. It took 115, 114, 117 and
155 ns for each event before, and 115, 116, 121 and 198 ns after. Both were slow in the last pair.

An element costs about 1.4 times as much as a flat record. Its bytes are read three times: to validate the record, to locate the element, and to decode it.
