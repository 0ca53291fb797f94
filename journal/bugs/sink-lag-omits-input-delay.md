# A sink's lag omitted the time that events had waited in the input

**Found by.** An independent tester (a model), as a lead.

**How it showed.** `lag_ms` was 609 while the topic lacked events that were 15 s old.

**Cause.** The lag was the higher of the view's delay and the sink's. Once the view had caught up, an event's age counted from the change of its row.

**Fix.** Each sample of `BacklogAge` also holds the `complete_through` of its time. The lag is at least the age of the newest one whose changes are confirmed.

**Test.** `SinkLagTest.eventsThatReachTheOwnerLateDoNotCountAsNew`.

**Cost.** The lag is now about the sum of both delays.

## The initial backlog

The lag of a new job or an added view counted from its first `complete_through`: it was 12.6 s while the topic lacked an event that was 32 s old. Owners do not know
when those events were written, so `lag_ms` is now null until the topic has them. The metric `braid_sink_lag_millis` keeps a lower bound meanwhile, because an absent
value would silence the alert for a sink that is blocked from its start. `BacklogAgeTest` and `reproductions/upgrade/added-view-hides-sink-lag` test that.
A true value would need the records' timestamps, which producers choose. `SinkLagTest.eventsOfAnInitialBacklogDoNotCountAsNew` is expected to fail.
