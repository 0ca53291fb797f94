package dev.braid.core.rank;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RankingPlan;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link RankingPoll}s of one event loop. A poll starts with its first read and ends when
 * the reads stop. Any loop can run any poll, so readers may disagree on which one to ask.
 */
public final class Ranker {
  static final int MAX_POLL_COUNT = 32;

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record PollKey(int jobId, RankingPlan ranking, long windowStartMillis) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final Outbox outbox;
  private final IntFunction<@Nullable JobPlacement> jobs;

  /** In the order of their last reads. */
  private final Map<PollKey, RankingPoll> polls = new LinkedHashMap<>(0, 0.75f, true);

  public Ranker(
      Clock clock,
      RandomGenerator random,
      Outbox outbox,
      IntFunction<@Nullable JobPlacement> jobs) {
    this.clock = clock;
    this.random = random;
    this.outbox = outbox;
    this.jobs = jobs;
  }

  /** Returns the task whose loop ranks. A source's worker has connections to all owners already. */
  public static TaskId chooseHostTask(JobTopology job, RankingPlan ranking) {
    return TaskId.ofSource(
        job.findPrimaryGroup(), Math.floorMod(ranking.name().hashCode(), job.countSources()));
  }

  public void handleQuery(Message message) {
    RankQuery query = RankQuery.readFrom(message.payload());
    int jobId = message.header().jobId();
    JobPlacement job = jobs.apply(jobId);
    if (job == null || !job.getTopology().plan().rankings().contains(query.ranking())) {
      return;
    }
    long nowNanos = clock.getNanos();
    PollKey key = new PollKey(jobId, query.ranking(), query.windowStartMillis());
    RankingPoll poll = polls.get(key);
    if (poll == null) {
      evictPollIfFull(key);
      // The id is random, so that a late reply to an earlier process matches no poll.
      RankQuery subject =
          new RankQuery(random.nextLong(), key.ranking(), key.windowStartMillis(), 0);
      poll = new RankingPoll(outbox, job.getTopology(), subject, nowNanos);
      polls.put(key, poll);
    }
    poll.handleRead(message, query, nowNanos);
  }

  public void handleReport(Message message) {
    long pollId = message.payload().readLong();
    KeyRanking report = KeyRanking.readFrom(message.payload());
    for (RankingPoll poll : polls.values()) {
      if (poll.getId() == pollId) {
        poll.handleReport(message.header().sender().index(), report, clock.getNanos());
      }
    }
  }

  /** Returns the time of the next call. */
  public long step(long nowNanos) {
    long deadline = Clock.NEVER;
    if (polls.isEmpty()) {
      return deadline;
    }
    for (Iterator<Map.Entry<PollKey, RankingPoll>> iterator = polls.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<PollKey, RankingPoll> entry = iterator.next();
      RankingPoll poll = entry.getValue();
      JobPlacement job = jobs.apply(poll.getJobId());
      if (job == null
          || nowNanos - poll.getLastReadNanos() >= IDLE_TIMEOUT_NANOS
          || !poll.matchesJob(job.getTopology())) {
        iterator.remove();
      } else {
        if (!poll.matchesOwners(job.getTopology())) {
          entry.setValue(poll.createSuccessor(job.getTopology(), random.nextLong(), nowNanos));
        }
        deadline = Math.min(deadline, entry.getValue().step(job, nowNanos));
      }
    }
    return deadline;
  }

  /** The limit applies to each ranking, so that reads of many windows evict no other ranking. */
  private void evictPollIfFull(PollKey newKey) {
    List<PollKey> keys =
        polls.keySet().stream()
            .filter(key -> key.jobId() == newKey.jobId() && key.ranking().equals(newKey.ranking()))
            .toList();
    if (keys.size() == MAX_POLL_COUNT) {
      polls.remove(keys.get(0));
    }
  }
}
