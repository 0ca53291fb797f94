# A sink's lag omitted the time that events had waited in the input

**Found by.** An independent tester (a model), as a lead.

**How it showed.** `lag_ms` was 609 while the topic lacked events that were 15 s old.

**Cause.** The lag was the higher of the view's delay and the sink's. Once the view had caught up, an event's age counted from the change of its row.

**Fix.** Each sample of `BacklogAge` also holds the `complete_through` of its time. The lag is at least the age of the newest one whose changes are confirmed.

**Test.** `SinkLagTest.eventsThatReachTheOwnerLateDoNotCountAsNew`.

**Cost.** The lag is now about the sum of both delays.

**What remains.** Until the topic has the changes up to the first `complete_through` of an owner, the lag counts from that time. The initial backlog of a new job
or an added view can be older, and owners do not know when its events were written.
