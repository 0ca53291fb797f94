# Each source compiled its own copy of an IN list

**Found by.** An independent tester (a model).

**How it showed.** An accepted job with 100,000 values in one list, on 96 partitions, ended both workers of 512 MiB and stopped an unrelated job.

**Cause.** `ExpressionProgram` kept a map entry, a node and a value for every literal. Each source, chunk decoder and replay has its own
program, outside the memory areas, and a submission limited only the size of the stored plan.

**Fix.** The plan holds one sorted `CandidateIndex` for each list, and programs compile only the candidates that are not literals. Literals
cannot fail, so the failures stay the same. The stored format is unchanged.

Long `OR` chains, `CASE` expressions and text literals are still copied. `ProgramSizeCheck` refuses new views whose program exceeds 1 MiB
if the copies of one worker's sources exceed 64 MiB. A resumption is not checked.

**Test.** `InListTest` counts the nodes, and compares values, NULLs and failures with those of single comparisons. `ProgramSizeCheckTest`
covers the refusal. The script is `reproductions/connectors/in-list-copies-exhaust-heap`, also with `--or-chain`.

**Cost.** Coordinators do not know the workers' heap sizes, so the check also refuses some such jobs that large heaps could run.

## What remains

The check takes each submission alone, assumes evenly placed sources, and counts neither chunk decoders, replays nor output expressions.
So programs below 1 MiB in hundreds of tasks, several such jobs, or the loss of most workers can still fill a small heap. A lower threshold would
refuse ordinary jobs. A full fix needs heap sizes in the placement, or programs that keep their values apart from their steps.
