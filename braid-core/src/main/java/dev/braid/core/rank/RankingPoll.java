package dev.braid.core.rank;

import dev.braid.base.runtime.Clock;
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
import dev.braid.core.record.RankedKey;
import dev.braid.core.record.WindowKey;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.routing.Shard;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls all owners for one window of one ranking, at a rate that does not depend on the reads. An
 * owner that does not answer counts with its last report, so its keys stay and the time stands
 * still.
 *
 * <p>The poll of a default window follows that of the previous one. It omits an owner that answers
 * neither, unless that owner has one of the previously listed keys in the new window.
 */
final class RankingPoll {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** An owner is silent once a query to it has been unanswered for this long. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A reader repeats its query more often than this while it waits. */
  private static final long READ_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_WAITING_READ_COUNT = 1024;

  /** Estimates for the poll's own objects, its arrays' elements, and a read with its query. */
  private static final int POLL_OVERHEAD_BYTES = 1024;

  private static final int OWNER_OVERHEAD_BYTES = 20;
  private static final int WAITING_READ_BYTES = 512;

  private record WaitingRead(
      Endpoint origin, MessageHeader replyHeader, RankQuery query, long expiryNanos) {}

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

  /** For each owner, the time of its first unanswered query. Polls of default windows share it. */
  private long[] unansweredSinceNanos;

  /** Until there is a result: the keys that an earlier default window listed. */
  private @Nullable KeyRanking inheritedResult;

  private final BitSet omittableOwners = new BitSet(0);

  private @Nullable KeyRanking result;

  /** The size of {@link #result}, or else of {@link #inheritedResult}. */
  private long resultBytes;

  private boolean hasUnmergedReports;
  private int nextOwnerIndex;
  private long nextRoundNanos;
  private long lastRoundEndNanos;
  private long lastReadNanos;

  /** {@code subject} has the poll's id, its ranking and its window. */
  RankingPoll(Outbox outbox, JobTopology job, RankQuery subject, long nowNanos) {
    this.outbox = outbox;
    this.subject = subject;
    view = job.plan().findViewIndex(subject.ranking().view());
    jobId = job.id();
    parallelism = job.parallelism();
    merger = new RankingMerger(subject.ranking().limit(), job.parallelism().aggregateCount());
    nextRoundNanos = nowNanos;
    lastRoundEndNanos = nowNanos - Ranker.IDLE_TIMEOUT_NANOS;
    unansweredSinceNanos = new long[merger.getOwnerCount()];
    Arrays.fill(unansweredSinceNanos, Clock.NEVER);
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
        new RankingPoll(outbox, job, subject.withIdAndKeyCount(pollId, 0), nowNanos);
    successor.result = result;
    successor.resultBytes = result == null ? 0 : resultBytes;
    successor.lastReadNanos = lastReadNanos;
    successor.waitingReads.putAll(waitingReads);
    return successor;
  }

  /** {@code previous} polls another default window of the same ranking. */
  void inheritFrom(RankingPoll previous, JobTopology job) {
    KeyRanking listed = previous.result != null ? previous.result : previous.inheritedResult;
    if (listed == null || listed.status() != TopResult.Status.OK || !previous.matchesOwners(job)) {
      return;
    }
    inheritedResult = listed;
    resultBytes = previous.resultBytes;
    unansweredSinceNanos = previous.unansweredSinceNanos;
    omittableOwners.set(0, merger.getOwnerCount());
    KeyRouter router = new KeyRouter(job);
    for (RankedKey entry : listed.keys()) {
      byte[] key = WindowKey.copyWithStart(entry.key(), subject.windowStartMillis());
      omittableOwners.clear(router.getOwner(view, key).index());
    }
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

  /** Returns when the poll has queries to send. */
  long getDueNanos() {
    return nextOwnerIndex == 0 ? nextRoundNanos : Long.MIN_VALUE;
  }

  /**
   * Among due polls, the lowest value sends first. A poll thus waits for about as much longer than
   * another as its last read is older, and a new one counts as having waited for long.
   */
  long computeSendPriority() {
    return lastRoundEndNanos - lastReadNanos;
  }

  long getMemoryBytes() {
    return POLL_OVERHEAD_BYTES
        + (long) OWNER_OVERHEAD_BYTES * merger.getOwnerCount()
        + merger.getReportBytes()
        + resultBytes
        + (long) WAITING_READ_BYTES * waitingReads.size();
  }

  boolean hasAnswerableRead() {
    return result != null && !waitingReads.isEmpty();
  }

  /** Answers the oldest waiting read unless it has expired, and returns the reply's size. */
  long answerRead(long nowNanos) {
    Iterator<WaitingRead> reads = waitingReads.values().iterator();
    WaitingRead read = reads.next();
    reads.remove();
    if (result == null || nowNanos >= read.expiryNanos()) {
      return 0;
    }
    KeyRanking reply = result.limitKeys(read.query().keyCount());
    read.query().sendReply(outbox, read.origin(), read.replyHeader(), reply);
    return reply.estimateReplyBytes();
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
    waitingReads.put(
        query.queryId(),
        new WaitingRead(message.origin(), replyHeader, query, nowNanos + READ_EXPIRY_NANOS));
  }

  void handleReport(int ownerIndex, KeyRanking report, long nowNanos) {
    if (ownerIndex >= merger.getOwnerCount()) {
      return;
    }
    merger.recordReport(ownerIndex, report);
    unansweredSinceNanos[ownerIndex] = Clock.NEVER;
    hasUnmergedReports = true;
    answeredOwners.set(ownerIndex);
    if (answeredOwners.nextClearBit(0) == merger.getOwnerCount()) {
      answeredOwners.clear();
      answeredOwners.or(waitingChildren);
      if (!tryMergeReports(nowNanos) && result == null) {
        // The next round asks for more keys, and readers are waiting for it.
        nextRoundNanos = Math.min(nextRoundNanos, nowNanos);
      }
    }
  }

  /** Sends up to {@code maxQueryCount} queries of the due round, and returns their number. */
  int sendQueries(JobPlacement job, long nowNanos, int maxQueryCount) {
    if (nextOwnerIndex == 0) {
      nextRoundNanos = nowNanos + MIN_INTERVAL_NANOS;
      if (hasUnmergedReports) {
        tryMergeReports(nowNanos);
      }
    }
    int ownerCount = merger.getOwnerCount();
    int queryCount = Math.min(maxQueryCount, ownerCount - nextOwnerIndex);
    for (int index = 0; index < queryCount; index++) {
      sendQuery(job, nextOwnerIndex + index, nowNanos);
    }
    nextOwnerIndex = (nextOwnerIndex + queryCount) % ownerCount;
    lastRoundEndNanos = nextOwnerIndex == 0 ? nowNanos : lastRoundEndNanos;
    return queryCount;
  }

  private void sendQuery(JobPlacement job, int ownerIndex, long nowNanos) {
    unansweredSinceNanos[ownerIndex] = Math.min(unansweredSinceNanos[ownerIndex], nowNanos);
    TaskId owner = new TaskId(TaskKind.AGGREGATE, view, ownerIndex);
    Endpoint endpoint = job.getEndpoint(owner);
    if (endpoint != null && !waitingChildren.get(ownerIndex)) {
      RankQuery query = subject.withIdAndKeyCount(getId(), merger.getKeyCount(ownerIndex));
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
  private boolean tryMergeReports(long nowNanos) {
    hasUnmergedReports = false;
    KeyRanking merged =
        merger.mergeReports(
            ownerIndex ->
                omittableOwners.get(ownerIndex)
                    && unansweredSinceNanos[ownerIndex] <= nowNanos - SILENCE_TIMEOUT_NANOS);
    if (merged != null) {
      result = merged;
      resultBytes = merged.estimateMemoryBytes();
      inheritedResult = null;
    }
    return merged != null;
  }
}
