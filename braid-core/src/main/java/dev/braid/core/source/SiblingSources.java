package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.SiblingReport;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * What a source knows of the other sources of its partition, of which each group of views has one.
 * The only evidence of a truncation can be in any group (R7). See journal/input-truncation.md.
 */
final class SiblingSources {
  private final TaskContext context;

  /** Creates the source's own report, given {@link SiblingReport#needsReply}. */
  private final Function<Boolean, SiblingReport> reportFactory;

  private final Map<TaskId, SiblingReport> reports = new HashMap<>();
  private long nextRequestNanos;
  private boolean hasCheckProgress;

  SiblingSources(TaskContext context, Function<Boolean, SiblingReport> reportFactory) {
    this.context = context;
    this.reportFactory = reportFactory;
  }

  static List<TaskId> listSiblings(TaskContext context) {
    return context.getPlacement().getTopology().listActiveGroups().stream()
        .filter(group -> group != context.getId().stage())
        .map(group -> TaskId.ofSource(group, context.getId().index()))
        .toList();
  }

  void handleReport(Message message) {
    SiblingReport report = SiblingReport.readFrom(message.payload());
    SiblingReport previous = reports.put(message.header().sender(), report);
    hasCheckProgress |=
        report.checkProgressCount() > (previous == null ? 0 : previous.checkProgressCount());
    if (report.needsReply()) {
      sendReport(message.origin(), message.header().sender(), /* needsReply= */ false);
    }
  }

  /** Returns whether a sibling has reported progress of a version check since the previous call. */
  boolean pollCheckProgress() {
    boolean hasProgress = hasCheckProgress;
    hasCheckProgress = false;
    return hasProgress;
  }

  /** Returns the lowest {@link SiblingReport#groupLeaderEpoch}. */
  int findGroupLeaderEpoch() {
    return findLowestEpoch(SiblingReport::groupLeaderEpoch);
  }

  /** Returns the lowest {@link SiblingReport#settledLeaderEpoch}. */
  int findSettledLeaderEpoch() {
    return findLowestEpoch(SiblingReport::settledLeaderEpoch);
  }

  /** Returns a truncation that a sibling has found, and that the cluster state holds. */
  Optional<InputLoss> findTruncation() {
    return listSiblings(context).stream()
        .flatMap(source -> context.getPlacement().findInputLoss(source).stream())
        .filter(loss -> loss.diagnosis().isTruncation())
        .findFirst();
  }

  /** Asks all siblings for their reports if that is due, and returns the time of the next call. */
  long requestReports(long nowNanos) {
    if (context.getPlacement().getTopology().countGroups() == 1) {
      return Clock.NEVER;
    }
    if (nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + context.getSettings().retryIntervalNanos();
      for (TaskId source : listSiblings(context)) {
        Endpoint endpoint = context.getPlacement().getEndpoint(source);
        if (endpoint != null) {
          sendReport(endpoint, source, /* needsReply= */ true);
        }
      }
    }
    return nextRequestNanos;
  }

  private int findLowestEpoch(ToIntFunction<SiblingReport> field) {
    return listSiblings(context).stream()
        .map(reports::get)
        .mapToInt(report -> report == null ? -1 : field.applyAsInt(report))
        .reduce(Integer.MAX_VALUE, Math::min);
  }

  private void sendReport(Endpoint endpoint, TaskId source, boolean needsReply) {
    context.sendMessage(
        endpoint,
        context.createHeader(MessageType.SIBLING_REPORT),
        source,
        reportFactory.apply(needsReply));
  }
}
