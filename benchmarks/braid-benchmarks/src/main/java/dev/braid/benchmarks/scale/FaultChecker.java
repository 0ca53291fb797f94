package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.client.TaskInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks P3 and P4 of the main job. Only an injected fault excuses a delay or a new epoch. A move
 * that Braid has planned does not, unless a fault has hit the task's worker. A task that ends on a
 * lost worker's replacement may have one more epoch, but no delay.
 */
final class FaultChecker {
  private static final long DELAY_LIMIT_MILLIS = 2000;

  /** A cluster may need this long to notice a fault, and a recovered task to catch up. */
  private static final long TRAIL_MILLIS = 3000;

  private record Outage(long startMillis, long endMillis) {
    boolean overlapsInterval(long fromMillis, long toMillis) {
      return toMillis >= startMillis && fromMillis - TRAIL_MILLIS <= endMillis;
    }
  }

  private final TaskLayout finalTasks;
  private final Set<String> replacedWorkers;
  private final PromiseViolations violations;
  private final List<Outage> globalOutages = new ArrayList<>();
  private final Map<String, List<Outage>> outagesByTask = new HashMap<>();
  private final Map<String, Integer> causedRestartsByTask = new HashMap<>();
  private final Map<String, Integer> otherRestartsByCause = new TreeMap<>();
  private final Set<String> revokedHealthyWorkers = new TreeSet<>();

  FaultChecker(
      List<LoggedFault> faults,
      List<TaskRecovery> recoveries,
      TaskLayout finalTasks,
      Set<String> replacedWorkers,
      PromiseViolations violations) {
    this.finalTasks = finalTasks;
    this.replacedWorkers = replacedWorkers;
    this.violations = violations;
    faults.forEach(this::addFault);
    recoveries.forEach(recovery -> addRecovery(recovery, faults));
  }

  /**
   * Counts the new epochs since {@code initialTasks} that no fault caused, and describes them. The
   * count follows from the epochs, so a recovery that no status showed is among them.
   */
  String checkRestarts(TaskLayout initialTasks) {
    int causedCount = 0;
    int otherCount = 0;
    int movedTaskCount = 0;
    int rebalancedCount = 0;
    for (TaskInfo task : finalTasks.getTasks()) {
      TaskInfo initial = initialTasks.getTask(task.id());
      int restartCount = task.epoch() - initial.epoch();
      int excusedCount = Math.min(restartCount, causedRestartsByTask.getOrDefault(task.id(), 0));
      causedCount += excusedCount;
      if (restartCount > excusedCount && isOnReplacement(task)) {
        rebalancedCount++;
        restartCount--;
      }
      otherCount += restartCount - excusedCount;
      if (restartCount > excusedCount) {
        movedTaskCount++;
        violations.addViolation(
            Promise.P4,
            "%s went from epoch %d on %s to epoch %d on %s, but faults caused %d restarts"
                .formatted(
                    task.id(),
                    initial.epoch(),
                    initial.worker(),
                    task.epoch(),
                    task.worker(),
                    excusedCount));
      }
      if (!task.isRunning()) {
        violations.addViolation(Promise.P1, task.id() + " is " + task.state() + " in the end");
      }
    }
    int taskCount = finalTasks.getTasks().size();
    return String.format(
        Locale.ROOT,
        "restarts: %d by faults, %d without a fault %s; %d of %d tasks (%.2f%%) moved without a fault; %d moved to replacements; healthy workers revoked: %s",
        causedCount,
        otherCount,
        otherRestartsByCause,
        movedTaskCount,
        taskCount,
        100.0 * movedTaskCount / taskCount,
        rebalancedCount,
        revokedHealthyWorkers);
  }

  /** Compares each arrived probe off the failed paths with their median, and describes them. */
  String checkDelays(UniqueProbes probes, Channel channel) {
    int[] arrived =
        IntStream.range(0, probes.size())
            .filter(probe -> probes.getArrivalMillis(probe, channel) != UniqueProbes.NEVER)
            .toArray();
    int[] offPath =
        Arrays.stream(arrived).filter(probe -> !isExcused(probes, probe, channel)).toArray();
    Percentiles delays =
        Percentiles.ofNanos(
            Arrays.stream(offPath)
                .mapToLong(
                    probe -> TimeUnit.MILLISECONDS.toNanos(probes.getDelayMillis(probe, channel))));
    for (int probe : offPath) {
      long delayMillis = probes.getDelayMillis(probe, channel);
      if (delayMillis > delays.p50Millis() + DELAY_LIMIT_MILLIS) {
        violations.addViolation(
            Promise.P3,
            "%s: an event of second %d took %d ms through %s"
                .formatted(
                    channel,
                    probe / UniqueProbes.PROBES_PER_SECOND,
                    delayMillis,
                    finalTasks.listPath(probes, probe, channel)));
      }
    }
    return "%s: %d of %d probes were off the faults' paths, with a median of %d ms and p99/max %s"
        .formatted(
            channel, offPath.length, arrived.length, delays.p50Millis(), delays.formatTail());
  }

  /** Returns whether P3 does not apply to the probe, because a fault was on its path. */
  boolean isExcused(UniqueProbes probes, int probe, Channel channel) {
    return hasOutage(
        finalTasks.listPath(probes, probe, channel), probes.getAcknowledgementMillis(probe));
  }

  /** A fault need not move the tasks that it hits. */
  private void addFault(LoggedFault fault) {
    Outage outage = new Outage(fault.startMillis(), fault.endMillis());
    if (fault.isGlobal() || fault.hitsKafka()) {
      globalOutages.add(outage);
    } else {
      finalTasks.getTasks().stream()
          .filter(task -> fault.hitsTask(task.id(), isOnReplacement(task) ? null : task.worker()))
          .forEach(task -> addOutage(task.id(), outage));
    }
  }

  private void addRecovery(TaskRecovery recovery, List<LoggedFault> faults) {
    long startMillis = recovery.startMillis();
    // The recovery of a lost worker starts at its last heartbeat, which is before the fault.
    List<LoggedFault> activeFaults =
        faults.stream()
            .filter(
                fault ->
                    new Outage(fault.startMillis(), fault.endMillis())
                        .overlapsInterval(startMillis, startMillis + DELAY_LIMIT_MILLIS))
            .toList();
    for (String task : recovery.tasks()) {
      OptionalLong faultMillis =
          activeFaults.stream()
              .filter(fault -> fault.hitsTask(task, recovery.worker()))
              .mapToLong(LoggedFault::startMillis)
              .min();
      if (faultMillis.isPresent()) {
        causedRestartsByTask.merge(task, 1, Integer::sum);
        addOutage(task, new Outage(faultMillis.getAsLong(), recovery.endMillis()));
      } else {
        otherRestartsByCause.merge(recovery.cause(), 1, Integer::sum);
        if (recovery.cause().equals("worker_lost")) {
          revokedHealthyWorkers.add(recovery.worker());
        }
      }
    }
  }

  private boolean isOnReplacement(TaskInfo task) {
    return task.worker() != null && replacedWorkers.contains(task.worker());
  }

  private void addOutage(String task, Outage outage) {
    outagesByTask.computeIfAbsent(task, absent -> new ArrayList<>()).add(outage);
  }

  private boolean hasOutage(List<String> path, long acknowledgementMillis) {
    return Stream.concat(
            globalOutages.stream(),
            path.stream().flatMap(task -> outagesByTask.getOrDefault(task, List.of()).stream()))
        .anyMatch(
            outage ->
                outage.overlapsInterval(
                    acknowledgementMillis, acknowledgementMillis + DELAY_LIMIT_MILLIS));
  }
}
