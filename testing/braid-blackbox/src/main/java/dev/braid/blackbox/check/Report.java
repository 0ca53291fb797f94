package dev.braid.blackbox.check;

import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.TrackedWindow;
import dev.braid.blackbox.history.ViewObservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The findings of all checkers.
 *
 * @param safetyFindings those that hold on a machine of any speed
 * @param isolationFindings those of P3, which an overloaded machine can fail by delays
 * @param recoveryFindings those of P4, which an overloaded machine can fail by lapsed leases
 */
public record Report(
    List<Findings> safetyFindings, Findings isolationFindings, Findings recoveryFindings) {
  /** {@code clockError} is the largest difference of a worker's wall clock from the recorder's. */
  public static Report checkHistory(History history, Duration clockError) {
    Collection<KeyHistory> keys = KeyHistory.groupByKey(history);
    List<FaultWindow> windows = FaultWindow.findWindows(history, keys);
    ClockTolerance clockTolerance = new ClockTolerance(clockError, history.faults());
    List<Findings> safetyFindings =
        new ArrayList<>(
            List.of(
                KafkaAssumptionChecker.checkHistory(history, keys),
                ExactlyOnceChecker.checkHistory(history, keys),
                ForwardOnlyChecker.checkHistory(keys),
                NeverWrongChecker.checkHistory(keys, clockTolerance)));
    history.viewObservations().stream()
        .map(ViewObservation::view)
        .distinct()
        .sorted()
        .map(
            view ->
                view.equals(TrackedWindow.VIEW)
                    ? WindowChecker.checkHistory(history, clockError)
                    : checkAddition(history, view, clockTolerance))
        .forEach(safetyFindings::addAll);
    return new Report(
        safetyFindings,
        new IsolationChecker(history, windows, clockTolerance).checkKeys(keys),
        LocalRecoveryChecker.checkHistory(history, windows));
  }

  /** An added view or sink must end with the same rows as the main view, by the same rules. */
  private static List<Findings> checkAddition(
      History history, String view, ClockTolerance clockTolerance) {
    History projection =
        history.withKeys(history.events(), history.inputRecords(), history.listObservations(view));
    Collection<KeyHistory> keys = KeyHistory.groupByKey(projection);
    return Stream.of(
            ExactlyOnceChecker.checkHistory(projection, keys),
            ForwardOnlyChecker.checkHistory(keys),
            NeverWrongChecker.checkHistory(keys, clockTolerance))
        .map(findings -> findings.appendSubject(view))
        .toList();
  }

  public Report addSafetyFindings(Findings findings) {
    return new Report(
        Stream.concat(safetyFindings.stream(), Stream.of(findings)).toList(),
        isolationFindings,
        recoveryFindings);
  }

  public boolean isSafe() {
    return safetyFindings.stream().allMatch(Findings::hasPassed);
  }

  /** Returns 0 if all checkers passed, 3 if only timing checkers failed, and 1 otherwise. */
  public int getExitCode() {
    if (!isSafe()) {
      return 1;
    }
    return isolationFindings.hasPassed() && recoveryFindings.hasPassed() ? 0 : 3;
  }

  List<Findings> listFindings() {
    return Stream.concat(safetyFindings.stream(), Stream.of(isolationFindings, recoveryFindings))
        .toList();
  }

  public String formatText() {
    return listFindings().stream().map(Findings::formatText).collect(Collectors.joining());
  }
}
