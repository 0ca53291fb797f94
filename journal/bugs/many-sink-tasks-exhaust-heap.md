# Many sink tasks that encoded at once ended a worker

**Found by.** An independent tester (a model), in a review of [an earlier fix](sink-json-exhausts-heap.md).

**How it showed.** A burst of 8,000 rows with ten text outputs of 1 KB exhausted a heap of 512 MiB with 64 sink tasks. The `sinks` area reached 301 of 31 MiB.

**Cause.** Each task could encode eight times a frame's size limit, whatever its share of the area.

**Fix.** A frame's JSON is split at the task's share of the area, but not below a frame's size limit.

**Test.** `FrameSplitSizeTest`, and `reproductions/core/wide-json-sink-heap`, whose worker now survives with 512 and with 256 MiB.

**Cost.** A backlog needs more transactions on a worker with many sink tasks.

## Hundreds of tasks

With 256 tasks the worker still ended, because three sizes did not shrink with the number of tasks.

- A transaction could always have a frame's size limit. A size above the task's share now needs a reservation. Without one the task writes a small transaction and
  does not wait, since a stalled sink may hold the memory.
- An owner's frames now follow its share of the area, down to 16 KiB. That share stands for the receiver's, so it fits only if the workers run similar tasks.
- Each sink's scan of spilled rows took a sixth of the store's share. Pages now shrink with their number, and beyond eight of them no scan reads ahead.

With `--sinks 64 --rows 1500`, the area's peak fell from 332 to 36 of 31 MiB, and the script took 59 s in place of 38 s on a busy machine. The tests are
`FrameSplitSizeTest` and `WorkerMemoryTest.hundredsOfSinkTasksGetABacklogAtOnce`.
