package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The few workers of a large cluster that run sources, and no owners. One that has a source is
 * connected to all workers, so each is a spare for the others. See journal/source-pool.md.
 */
public final class SourcePool {
  private static final int MIN_SIZE = 32;
  private static final int WORKERS_PER_MEMBER = 20;

  private final boolean hostsSinks;
  private final List<WorkerLoad> connectedMembers;
  private final List<WorkerLoad> members;
  private final Set<WorkerLoad> memberSet;
  private final List<WorkerLoad> receivers;

  /** The members, and workers with other tasks if a quarter of the pool is missing. */
  private final List<WorkerLoad> newSourceTargets;

  /**
   * Selects the members among {@code candidates}.
   *
   * @param sessions all active sessions, so that a lapsed lease does not change the pool
   * @param sourceSessionIds the sessions that have a source, or are the target of one's move
   */
  SourcePool(
      List<WorkerLoad> candidates,
      List<WorkerSession> sessions,
      Set<Integer> sourceSessionIds,
      int sourceCount) {
    int[] loopCounts =
        sessions.stream()
            .mapToInt(session -> session.registration().loopCount())
            .sorted()
            .toArray();
    int medianLoopCount = loopCounts[loopCounts.length / 2];
    long largeCount =
        sessions.stream().filter(each -> each.registration().loopCount() > medianLoopCount).count();
    boolean hasLargeWorkers = 2 * largeCount >= Math.min(MIN_SIZE, sourceCount) && largeCount > 0;
    long maxSize = Math.max(MIN_SIZE, sessions.size() / WORKERS_PER_MEMBER);
    long size = Math.min(sourceCount, hasLargeWorkers ? Math.min(maxSize, largeCount) : maxSize);
    hostsSinks = hasLargeWorkers && 2 * size >= MIN_SIZE;
    int missingCount = (int) Math.max(0, size - sourceSessionIds.size());

    connectedMembers = candidates.stream().filter(WorkerLoad::hostsSource).toList();
    List<WorkerLoad> ranked =
        missingCount == 0
            ? List.of()
            : rankWorkers(
                candidates,
                listRacksOfSmallWorkers(sessions, medianLoopCount),
                hasLargeWorkers ? medianLoopCount + 1 : 1);
    members = new ArrayList<>(connectedMembers);
    ranked.stream()
        .filter(worker -> worker.getTaskCount() == 0)
        .limit(missingCount)
        .forEach(members::add);
    memberSet = new HashSet<>(members);
    newSourceTargets = new ArrayList<>(members);
    if (4L * members.size() < 3 * size) {
      ranked.stream()
          .filter(worker -> !memberSet.contains(worker))
          .limit(size - members.size())
          .forEach(newSourceTargets::add);
    }
    if (newSourceTargets.isEmpty()) {
      newSourceTargets.addAll(candidates);
    }
    List<WorkerLoad> others = candidates.stream().filter(worker -> !contains(worker)).toList();
    receivers = 2 * others.size() >= candidates.size() ? others : candidates;
  }

  /**
   * Returns whether larger workers will get all of {@code sourceCount} sources and the sinks, so
   * that one with {@code loopCount} loops needs no Kafka client unless many of those fail.
   */
  public static boolean excludesWorker(
      List<WorkerSession> sessions, int loopCount, int sourceCount) {
    long largerCount =
        sessions.stream().filter(each -> each.registration().loopCount() > loopCount).count();
    long smallerCount =
        sessions.stream().filter(each -> each.registration().loopCount() < loopCount).count();
    return sessions.size() >= ClusterLoad.LARGE_CLUSTER_WORKER_COUNT
        && 2 * Math.max(largerCount, smallerCount) < sessions.size()
        && 2 * Math.min(largerCount, sourceCount) >= MIN_SIZE;
  }

  /**
   * Returns whether tasks of {@code kind} run on the members. A sink costs more than all of a small
   * worker's owners, and large members are connected to Kafka and to those owners already.
   */
  boolean hostsKind(TaskKind kind) {
    return kind == TaskKind.SOURCE || (kind == TaskKind.SINK && hostsSinks);
  }

  boolean contains(WorkerLoad worker) {
    return memberSet.contains(worker);
  }

  /** Returns the workers for sources that start, or that can connect during a preload. */
  List<WorkerLoad> getNewSourceTargets() {
    return newSourceTargets;
  }

  /** Returns the workers for sources that other tasks are waiting for. */
  List<WorkerLoad> getLostSourceTargets() {
    return 2 * connectedMembers.size() >= newSourceTargets.size()
        ? connectedMembers
        : newSourceTargets;
  }

  /** Returns the workers for all other tasks. */
  List<WorkerLoad> getReceivers() {
    return receivers;
  }

  private static Set<String> listRacksOfSmallWorkers(
      List<WorkerSession> sessions, int medianLoopCount) {
    return sessions.stream()
        .filter(session -> session.registration().loopCount() <= medianLoopCount)
        .map(session -> session.getNode().rack())
        .collect(Collectors.toSet());
  }

  /**
   * Orders the candidates without a source. Those outside {@code receiverRacks} come first, because
   * a source that is lost with its receivers must read their input again. Racks take turns, and a
   * rack's largest workers come first.
   */
  private static List<WorkerLoad> rankWorkers(
      List<WorkerLoad> candidates, Set<String> receiverRacks, int minLoopCount) {
    Map<Integer, Integer> rackRanks = new HashMap<>();
    candidates.stream()
        .filter(WorkerLoad::hostsSource)
        .forEach(worker -> rackRanks.merge(worker.getRackIndex(), 1, Integer::sum));
    Map<Integer, List<WorkerLoad>> workersByRank = new TreeMap<>();
    candidates.stream()
        .filter(worker -> !worker.hostsSource() && worker.getLoopCount() >= minLoopCount)
        .sorted(
            Comparator.comparingDouble(WorkerLoad::getCapacity)
                .reversed()
                .thenComparingDouble(WorkerLoad::getTasksPerCapacity))
        .forEachOrdered(
            worker -> {
              int rank = rackRanks.merge(worker.getRackIndex(), 1, Integer::sum);
              workersByRank.computeIfAbsent(rank, key -> new ArrayList<>()).add(worker);
            });
    return workersByRank.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparing(worker -> receiverRacks.contains(worker.getRack())))
        .toList();
  }
}
