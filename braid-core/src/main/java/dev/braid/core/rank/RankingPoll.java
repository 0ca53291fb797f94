package dev.braid.core.rank;

import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.Shard;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls all owners for one window of one ranking, at a rate that does not depend on the reads. An
 * owner that does not answer counts with its last report, so its keys stay and the time stands
 * still.
 */
final class RankingPoll {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Limits a poll to 10,000 queries a second. */
  private static final long INTERVAL_NANOS_PER_OWNER = TimeUnit.MICROSECONDS.toNanos(100);

  /** A round is sent in parts, so that its replies do not arrive in one burst. */
  private static final int MAX_QUERIES_PER_STEP = 256;

  private static final int MAX_WAITING_READ_COUNT = 1024;

  private record WaitingRead(Endpoint origin, MessageHeader replyHeader, RankQuery query) {}

  private final Outbox outbox;
  private final RankQuery subject;
  private final int view;
  private final int jobId;
  private final Parallelism parallelism;
  private final RankingMerger merger;
  private final BitSet answeredOwners = new BitSet();

  /** The owners that have no keys yet (R16). */
  private final BitSet waitingChildren = new BitSet(0);

  private final Map<Long, WaitingRead> waitingReads = new LinkedHashMap<>();

  private @Nullable KeyRanking result;
  private boolean hasUnmergedReports;
  private int nextOwnerIndex;
  private long nextSendNanos;
  private long lastReadNanos;

  /** {@code subject} has the poll's id, its ranking and its window. */
  RankingPoll(Outbox outbox, JobTopology job, RankQuery subject, long nowNanos) {
    this.outbox = outbox;
    this.subject = subject;
    view = job.plan().findViewIndex(subject.ranking().view());
    jobId = job.id();
    parallelism = job.parallelism();
    merger = new RankingMerger(subject.ranking().limit(), job.parallelism().aggregateCount());
    nextSendNanos = nowNanos;
    for (int ownerIndex = 0; ownerIndex < merger.getOwnerCount(); ownerIndex++) {
      if (parallelism.awaitsSplit(new TaskId(TaskKind.AGGREGATE, view, ownerIndex))) {
        merger.recordReport(ownerIndex, KeyRanking.ofKeys(List.of(), false, Long.MAX_VALUE));
        waitingChildren.set(ownerIndex);
      }
    }
    answeredOwners.or(waitingChildren);
  }

  /**
   * Returns a poll of the owners that {@code job} has after a step of a rescale. It answers with
   * the last result until all of them have reported, since a parent's report covers no child alone.
   */
  RankingPoll createSuccessor(JobTopology job, long pollId, long nowNanos) {
    RankingPoll successor =
        new RankingPoll(
            outbox,
            job,
            new RankQuery(pollId, subject.ranking(), subject.windowStartMillis(), 0),
            nowNanos);
    successor.result = result;
    successor.lastReadNanos = lastReadNanos;
    successor.waitingReads.putAll(waitingReads);
    return successor;
  }

  boolean matchesOwners(JobTopology job) {
    return job.parallelism().equals(parallelism);
  }

  long getId() {
    return subject.queryId();
  }

  int getJobId() {
    return jobId;
  }

  long getLastReadNanos() {
    return lastReadNanos;
  }

  boolean matchesJob(JobTopology job) {
    return job.plan().findViewIndex(subject.ranking().view()) == view
        && job.plan().rankings().contains(subject.ranking());
  }

  void handleRead(Message message, RankQuery query, long nowNanos) {
    lastReadNanos = nowNanos;
    MessageHeader replyHeader =
        new MessageHeader(MessageType.TOP_REPLY, getJobId(), message.target());
    if (waitingReads.size() == MAX_WAITING_READ_COUNT) {
      waitingReads.remove(waitingReads.keySet().iterator().next());
    }
    waitingReads.put(query.queryId(), new WaitingRead(message.origin(), replyHeader, query));
    answerReads();
  }

  void handleReport(int ownerIndex, KeyRanking report, long nowNanos) {
    if (ownerIndex >= merger.getOwnerCount()) {
      return;
    }
    merger.recordReport(ownerIndex, report);
    hasUnmergedReports = true;
    answeredOwners.set(ownerIndex);
    if (answeredOwners.nextClearBit(0) == merger.getOwnerCount()) {
      answeredOwners.clear();
      answeredOwners.or(waitingChildren);
      if (!tryMergeReports() && result == null) {
        // The next round asks for more keys, and readers are waiting for it.
        nextSendNanos = Math.min(nextSendNanos, nowNanos);
      }
    }
  }

  /** Sends the queries that are due, and returns the time of the next call. */
  long step(JobPlacement job, long nowNanos) {
    if (nowNanos < nextSendNanos) {
      return nextSendNanos;
    }
    if (nextOwnerIndex == 0 && hasUnmergedReports) {
      tryMergeReports();
    }
    int ownerCount = merger.getOwnerCount();
    int queryCount = Math.min(MAX_QUERIES_PER_STEP, ownerCount - nextOwnerIndex);
    for (int index = 0; index < queryCount; index++) {
      sendQuery(job, nextOwnerIndex + index);
    }
    nextOwnerIndex = (nextOwnerIndex + queryCount) % ownerCount;
    long idleNanos =
        nextOwnerIndex == 0 ? MIN_INTERVAL_NANOS - ownerCount * INTERVAL_NANOS_PER_OWNER : 0;
    nextSendNanos = nowNanos + queryCount * INTERVAL_NANOS_PER_OWNER + Math.max(0, idleNanos);
    return nextSendNanos;
  }

  private void sendQuery(JobPlacement job, int ownerIndex) {
    TaskId owner = new TaskId(TaskKind.AGGREGATE, view, ownerIndex);
    Endpoint endpoint = job.getEndpoint(owner);
    if (endpoint != null && !waitingChildren.get(ownerIndex)) {
      RankQuery query =
          new RankQuery(
              getId(),
              subject.ranking(),
              subject.windowStartMillis(),
              merger.getKeyCount(ownerIndex));
      MessageHeader header =
          new MessageHeader(
              MessageType.CANDIDATE_QUERY,
              jobId,
              new TaskId(TaskKind.AGGREGATE, view, 0),
              Shard.encodeModulus(parallelism, owner));
      outbox.addMessage(endpoint, header, owner, query);
    }
  }

  /** Keeps the previous result if the reports do not determine a new one. */
  private boolean tryMergeReports() {
    hasUnmergedReports = false;
    KeyRanking merged = merger.mergeReports();
    if (merged != null) {
      result = merged;
      answerReads();
    }
    return merged != null;
  }

  private void answerReads() {
    if (result != null) {
      for (WaitingRead read : waitingReads.values()) {
        read.query().sendReply(outbox, read.origin(), read.replyHeader(), result);
      }
      waitingReads.clear();
    }
  }
}
