package dev.braid.core.worker;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlMessage.SentPositionReply;
import dev.braid.core.control.ControlMessage.SentPositionReport;
import dev.braid.core.control.ControlMessage.SentPositionRequest;
import dev.braid.core.control.SentPosition;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TaskPlacement;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reports the {@link SentPosition}s of a worker's sources, and gets those of their earlier epochs
 * from a majority of the coordinators (R7). No frame waits for a report.
 */
final class SentPositionExchange {
  private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Between heartbeats, each coordinator gets at most 500 reports a second from all workers. */
  private static final long REPORT_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The replies for one epoch of a source. */
  private static final class Query {
    final int epoch;
    final Set<String> repliedAddresses = new HashSet<>();
    boolean isComplete;
    @Nullable SourceChecksum result;

    Query(int epoch) {
      this.epoch = epoch;
    }
  }

  private final Consumer<ControlMessage> broadcaster;
  private final Map<Long, SourceChecksum> checksumsByTaskKey = new TreeMap<>();
  private final Map<Long, Query> queriesByTaskKey = new TreeMap<>();
  private boolean hasUnreportedPosition;
  private long lastReportNanos = Long.MIN_VALUE;

  /** {@code broadcaster} sends a message to all coordinators. */
  SentPositionExchange(Consumer<ControlMessage> broadcaster) {
    this.broadcaster = broadcaster;
  }

  void recordPosition(long taskKey, SourceChecksum checksum) {
    checksumsByTaskKey.merge(taskKey, checksum, SourceChecksum::selectLater);
    hasUnreportedPosition = true;
  }

  /**
   * Adds the position of a source's earlier epochs to {@code assignment}. The request follows their
   * fence, so that they can send nothing after the reply.
   */
  TaskAssignment completeAssignment(TaskAssignment assignment) {
    if (assignment.task().kind() != TaskKind.SOURCE || assignment.epoch() == 1) {
      return assignment;
    }
    long taskKey = TaskPlacement.packKey(assignment.jobId(), assignment.task());
    Query query = queriesByTaskKey.get(taskKey);
    if (query != null && query.epoch == assignment.epoch()) {
      return assignment.withInheritedPosition(query.isComplete, query.result);
    }
    if (assignment.isFenced()) {
      queriesByTaskKey.put(taskKey, new Query(assignment.epoch()));
      broadcaster.accept(new SentPositionRequest(taskKey, assignment.epoch()));
    }
    return assignment.withInheritedPosition(/* isKnown= */ false, null);
  }

  /** Returns whether {@code reply} has completed a majority. */
  boolean recordReply(String senderAddress, SentPositionReply reply, int majorityCount) {
    long taskKey = reply.position().taskKey();
    Query query = queriesByTaskKey.get(taskKey);
    if (query == null || query.epoch != reply.epoch() || query.isComplete) {
      return false;
    }
    if (reply.position().checksum() != null) {
      checksumsByTaskKey.merge(taskKey, reply.position().checksum(), SourceChecksum::selectLater);
    }
    query.repliedAddresses.add(senderAddress);
    query.isComplete = query.repliedAddresses.size() >= majorityCount;
    query.result = checksumsByTaskKey.get(taskKey);
    return query.isComplete;
  }

  /**
   * Repeats all positions and open requests, for a coordinator that has restarted or missed them.
   * Then it discards those of the sources that are no longer placed on this worker.
   */
  void sendWithHeartbeat(long nowNanos, LongPredicate isPlacedHere) {
    sendReport(nowNanos);
    checksumsByTaskKey.keySet().removeIf(taskKey -> !isPlacedHere.test(taskKey));
    queriesByTaskKey.keySet().removeIf(taskKey -> !isPlacedHere.test(taskKey));
    queriesByTaskKey.forEach(
        (taskKey, query) -> {
          if (!query.isComplete) {
            broadcaster.accept(new SentPositionRequest(taskKey, query.epoch));
          }
        });
  }

  /** Sends a new position at once, so that it precedes the report of its source's stop. */
  void flushPositions(long nowNanos) {
    if (hasUnreportedPosition) {
      sendReport(nowNanos);
    }
  }

  /** Sends new positions within their budget, and returns the time of the next call. */
  long step(long nowNanos, int workerCount) {
    long dueNanos =
        lastReportNanos + Math.max(MIN_REPORT_INTERVAL_NANOS, workerCount * REPORT_SPACING_NANOS);
    if (nowNanos >= dueNanos) {
      flushPositions(nowNanos);
    }
    return hasUnreportedPosition ? dueNanos : Clock.NEVER;
  }

  private void sendReport(long nowNanos) {
    if (!checksumsByTaskKey.isEmpty()) {
      broadcaster.accept(
          new SentPositionReport(
              checksumsByTaskKey.entrySet().stream()
                  .map(entry -> new SentPosition(entry.getKey(), entry.getValue()))
                  .toList()));
      lastReportNanos = nowNanos;
    }
    hasUnreportedPosition = false;
  }
}
