# Many sink tasks that encoded at once ended a worker

**Found by.** An independent tester (a model), in a review of [an earlier fix](sink-json-exhausts-heap.md).

**How it showed.** A burst of 8,000 rows with ten text outputs of 1 KB exhausted a heap of 512 MiB with 64 sink tasks. The `sinks` area reached 301 of 31 MiB.

**Cause.** Each task could encode eight times a frame's size limit, whatever its share of the area.

**Fix.** A frame's JSON is split at the task's share of the area, but not below a frame's size limit.

**Test.** `FrameSplitSizeTest`, and `reproductions/core/wide-json-sink-heap`, whose worker now survives with 512 and with 256 MiB.

**Cost.** A backlog needs more transactions on a worker with many sink tasks.

## What remains

No task waits for a reservation before it encodes, so the area still reaches 99 of 31 MiB in that script. By calculation, several hundred sink tasks on
one worker can exhaust its heap. `FrameSplitSizeTest.splitSizesOfAThousandTasksFitTheirMemoryArea` is the expected failure.
