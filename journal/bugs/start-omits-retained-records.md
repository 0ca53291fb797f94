# A start with an accepted loss omits more than the fault has destroyed

**Found by** an audit. It is fixed only in part.

**Symptom.** After deleted input, the start also omitted up to 4,095 offsets that Kafka still had. It also ignores the owners' slots of a partial task whose state and input are gone. Both losses are named.

**Cause.** No key is hot directly after a gap. A record that the original had sent to a partial task would so reach its owner too.

**Fix.** `GapPlanner` ends the margin with the last block in which the source's base has a hot key, or no hot set. In all later blocks both jobs route alike. So a partition without a hot key loses no retained record.

**Still open.** Neither of these was built.

| Remaining loss | Proposal | Obstacle |
| --- | --- | --- |
| The margin's blocks with a hot key | Route them by the hot sets in the source's base. | Routing must follow from the job and the partition (R1). A source that later loses those sets would route differently, so each gap would have to store them in the cluster state. |
| The slots of a lost partial task | Freeze them, and start the task after their positions. | That is the former reset. Each owner's slots are from another instant, so the task would need a gap for each owner. |

**Tests.** `StartFromStateTest.recordsOfBlocksWithoutAHotKeyAreKept`. `slotsKeepTheEventsOfAPartialTaskWithoutStateAndInput` is expected to fail.

**Cost.** None.
