package dev.braid.core.load;

/**
 * How busy a worker is, for an operator.
 *
 * @param percent the use of its cores or of its busiest event loop, whichever is higher
 * @param heaviestTaskPercent the same for its heaviest task alone
 */
public record Utilization(int percent, int heaviestTaskPercent) {
  public static Utilization ofMeasurement(LoadMeasurement measurement) {
    double maxTaskShare =
        measurement.tasks().stream()
            .mapToDouble(
                task -> Math.max(task.loopCores(), task.totalCores() / measurement.coreCount()))
            .max()
            .orElse(0);
    return new Utilization(toPercent(measurement.computeUtilization()), toPercent(maxTaskShare));
  }

  private static int toPercent(double fraction) {
    return (int) Math.min(100, Math.round(100 * fraction));
  }
}
