package dev.braid.blackbox.history;

import java.util.List;

/** Everything that one run recorded. Each list is in the order of recording. */
public record History(
    List<Event> events,
    List<InputRecord> inputRecords,
    List<InputTransaction> transactions,
    List<Observation> observations,
    List<ViewObservation> viewObservations,
    List<ExpiredCountSample> expiredCounts,
    List<TaskSample> taskSamples,
    List<RejectedCountSample> rejectedCounts,
    List<KeyPath> paths,
    List<Stall> stalls,
    List<Fault> faults,
    Ending ending) {
  public List<Observation> listObservations(String view) {
    return viewObservations.stream()
        .filter(entry -> entry.view().equals(view))
        .map(ViewObservation::observation)
        .toList();
  }

  /** Returns this history as that of another view, to which the same checkers then apply. */
  public History withKeys(
      List<Event> newEvents, List<InputRecord> newInputRecords, List<Observation> newObservations) {
    return new History(
        newEvents,
        newInputRecords,
        transactions,
        newObservations,
        List.of(),
        expiredCounts,
        taskSamples,
        rejectedCounts,
        paths,
        stalls,
        faults,
        ending);
  }
}
