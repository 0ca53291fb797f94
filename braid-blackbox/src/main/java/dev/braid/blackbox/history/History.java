package dev.braid.blackbox.history;

import java.util.List;

/** Everything that one run recorded. Each list is in the order of recording. */
public record History(
    List<Event> events,
    List<InputRecord> inputRecords,
    List<Observation> observations,
    List<TaskSample> taskSamples,
    List<RejectedCountSample> rejectedCounts,
    List<KeyPath> paths,
    List<Stall> stalls,
    List<Fault> faults,
    Ending ending) {}
