package dev.braid.blackbox.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;

/**
 * A fault, from before its injection until after its repair, in epoch milliseconds.
 *
 * @param workers the workers whose tasks and readers may fail
 * @param tasks further tasks that may fail
 * @param global whether every task may stop, as without a majority of the coordinators
 * @param kafka whether a broker failed, which may delay every event but restart no task
 * @param clockSkewMs how far workers' wall clocks were set ahead, or if negative behind
 */
public record Fault(
    String name,
    long startMs,
    long endMs,
    List<String> workers,
    List<String> tasks,
    boolean global,
    boolean kafka,
    long clockSkewMs) {
  private static final String PLANNED_MOVE_PREFIX = "planned move of ";

  public Fault {
    if (name == null || startMs <= 0 || endMs < startMs) {
      throw new IllegalArgumentException(
          "A fault needs a name and 0 < start_ms <= end_ms, but has name=%s, start_ms=%d, end_ms=%d"
              .formatted(name, startMs, endMs));
    }
    workers = workers == null ? List.of() : List.copyOf(workers);
    tasks = tasks == null ? List.of() : List.copyOf(tasks);
  }

  /** Creates a fault that affects no clock and no broker. */
  public Fault(
      String name,
      long startMs,
      long endMs,
      List<String> workers,
      List<String> tasks,
      boolean global) {
    this(name, startMs, endMs, workers, tasks, global, false, 0);
  }

  /** Returns the entry for a move that Braid has planned. It excuses new epochs, but no delay. */
  public static Fault ofPlannedMove(long startMs, long endMs, List<String> tasks) {
    return new Fault(PLANNED_MOVE_PREFIX + tasks, startMs, endMs, List.of(), tasks, false);
  }

  @JsonIgnore
  public boolean isPlannedMove() {
    return name.startsWith(PLANNED_MOVE_PREFIX);
  }
}
