# Dropping views and sinks

A job could only grow. A wrong view cost its tasks and a fetch of the topic for good, and a blocked sink held back the expiry of windows.

## Design

Task ids, marks and checkpoints name stages by index, so the plan keeps a tombstone with a `DropPhase`. One write stores it, and everything else follows from that state.

| Question | Options | Choice |
| --- | --- | --- |
| How does an owner lose a sink? | Restart it through a handover, before the sink stops, with two writes (the first plan). Or close the `SinkOutput` in place. | In place. Only adding a mark needs a new table. The mark stays in the rows, and the metadata keeps an empty entry. |
| How does a source lose a view? | Restart it, as a rescale does. Or exclude the receivers in place. | In place. Each restart pauses all keys of the group, and a halted source cannot hand over at all. Its skip would have waited for the dropped receivers' checkpoints. |
| Is the dropped view still evaluated? | Always (the first plan), or only where it can affect other views | Only under `strict_types` and under the rules before V4, where a rejection for all views depends on it. Elsewhere a broken function of the view would have outlived the drop. |
| When are the tasks unassigned? | In the first write, since they have no successor. Or after their stop or fence. | After it. The deletion needs the fence, and a user needs to know when the topic gets no more rows. |
| Do the first views' sources stay, for the consumer group and the rejected count? | Keep them without receivers, or stop them | They stop, because replacing a view is the main use. The first remaining group takes over the consumer group and the rankings. |
| Can a name be used again? | Add a number to the tasks' prefixes and transactional ids, or refuse | Refused, for lack of time. |

The first plan missed one thing: a chunk derives its first hot set from the block before it, and the source compares that with its own. Across a drop they differ in the dropped view,
so the comparison ignores those views.

A later group's count of the rejections that it shares with earlier groups cannot be split by group. After a group has stopped, the job's total is therefore exact only with one remaining group, or without shared rejections.

## Checks

`DropScheduleTest` has the scripts. Of the first 1,000 random seeds, 35 failed, and each cause that was traced lay in the simulation: its operator resumed the job with the stored plan, tombstones included;
it waited for a dropped task to run; and it took a dropped view's split key for an unsplit one, since only a final read tells them apart. With those corrected, the first 400 of them passed.

[docs/performance.md](../docs/performance.md#job-changes-and-exports) has the times.

## Limits

- The objects are listed once. One that a paused worker stores after its fence stays until the job is deleted, as do those from before a task's rebuild.
- The cluster state keeps the epochs of dropped tasks, so that a snapshot equals the sum of the changes.
- A drop waits while the cluster stops.
