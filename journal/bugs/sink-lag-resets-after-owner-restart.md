# An owner's restart reset a sink's `lag_ms`

An independent tester (a model) found this, with `reproductions/faults/sink-lag-resets-after-owner-restart`. While the sinks were down,
a restart of the owners lowered `lag_ms` from 19 s to 4 s, although the topic still lacked the same changes.

**Cause.** `SinkProgress` observed the edges before the owner had replayed its input. An empty queue then counted as a complete topic, and the
replayed changes as new ones.

**Fix.** The edges are observed only after the barrier. The age of replayed changes is unknown, like that of restored ones.

**Cost.** `lag_ms` is null from such a restart until the sink has confirmed those changes. The job's cause `sink_stalled` still reports the outage.

**Test.** Without the fix, `SinkLagTest` gets an age of 4.8 s after an outage of 20 s.
