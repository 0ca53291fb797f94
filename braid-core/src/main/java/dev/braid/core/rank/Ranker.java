package dev.braid.core.rank;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RankingPlan;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link RankingPoll}s of one event loop. A poll starts with its first read and ends when
 * the reads stop. Any loop can run any poll, so readers may disagree on which one to ask.
 *
 * <p>All polls share one rate of queries, one rate of reply bytes and one limit on memory.
 */
public final class Ranker {
  static final int MAX_POLL_COUNT = 32;

  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Limits all polls together to 10,000 queries a second. */
  private static final long INTERVAL_NANOS_PER_QUERY = TimeUnit.MICROSECONDS.toNanos(100);

  /** Rounds are sent in parts, so that their replies do not arrive in one burst. */
  private static final int MAX_QUERIES_PER_STEP = 256;

  /** Limits the replies to reads to 125 MB a second, and to about 1 MB in a step. */
  private static final long INTERVAL_NANOS_PER_REPLY_BYTE = 8;

  private static final long REPLY_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** The polls may take these parts of the {@code state} area, normally and while it is full. */
  private static final int AREA_DIVISOR = 4;

  private static final int FULL_AREA_DIVISOR = 32;

  private record PollKey(
      int jobId, RankingPlan ranking, long windowStartMillis, boolean isDefaultWindow) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final Outbox outbox;
  private final IntFunction<@Nullable JobPlacement> jobs;

  private final MemoryPool memory;

  /** In the order of their last reads. */
  private final Map<PollKey, RankingPoll> polls = new LinkedHashMap<>(0, 0.75f, true);

  private final Long2ObjectOpenHashMap<RankingPoll> pollsById = new Long2ObjectOpenHashMap<>(0);

  /** The polls that have a result and a waiting read, in the order of their turns. */
  private final Set<RankingPoll> answerablePolls = new LinkedHashSet<>(0);

  /** The earliest time at which a poll is due, and at which the rate allows a query. */
  private long nextDueNanos;

  private long nextQueryNanos = Long.MIN_VALUE;

  /** The time at which the rate has covered all sent replies. */
  private long repliesCoveredNanos = Long.MIN_VALUE;

  private boolean hasPlacementChanged;
  private long memoryBytes;

  public Ranker(
      Clock clock,
      RandomGenerator random,
      Outbox outbox,
      IntFunction<@Nullable JobPlacement> jobs,
      MemoryPool memory) {
    this.memory = memory;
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
    PollKey key =
        new PollKey(jobId, query.ranking(), query.windowStartMillis(), query.isDefaultWindow());
    RankingPoll poll = polls.get(key);
    if (poll == null) {
      poll = startPoll(key, job.getTopology(), query, nowNanos);
    }
    long previousBytes = poll.getMemoryBytes();
    poll.handleRead(message, query, nowNanos);
    handlePollChange(poll, previousBytes);
    evictPollsOverLimit();
  }

  public void handleReport(Message message) {
    RankingPoll poll = pollsById.get(message.payload().readLong());
    KeyRanking report = KeyRanking.readFrom(message.payload());
    if (poll != null) {
      long previousBytes = poll.getMemoryBytes();
      poll.handleReport(message.header().sender().index(), report, clock.getNanos());
      handlePollChange(poll, previousBytes);
      evictPollsOverLimit();
    }
  }

  public void handlePlacementChange() {
    hasPlacementChanged = true;
  }

  /** Returns the time of the next call. */
  public long step(long nowNanos) {
    if (hasPlacementChanged) {
      hasPlacementChanged = false;
      adoptPlacement(nowNanos);
    }
    if (polls.isEmpty()) {
      return Clock.NEVER;
    }
    if (nowNanos >= Math.max(nextDueNanos, nextQueryNanos)) {
      removeIdlePolls(nowNanos);
      sendQueries(nowNanos);
    }
    return Math.min(answerReads(nowNanos), Math.max(nextDueNanos, nextQueryNanos));
  }

  public void close() {
    List.copyOf(polls.keySet()).forEach(this::removePoll);
  }

  /** The limit on polls applies to each ranking, so that reads of many windows evict no other. */
  private RankingPoll startPoll(PollKey key, JobTopology job, RankQuery query, long nowNanos) {
    // The id is random, so that a late reply to an earlier process matches no poll.
    RankingPoll poll =
        new RankingPoll(outbox, job, query.withIdAndKeyCount(random.nextLong(), 0), nowNanos);
    List<Map.Entry<PollKey, RankingPoll>> siblings =
        polls.entrySet().stream()
            .filter(entry -> entry.getKey().jobId() == key.jobId())
            .filter(entry -> entry.getKey().ranking().equals(key.ranking()))
            .toList();
    siblings.stream()
        .filter(entry -> key.isDefaultWindow() && entry.getKey().isDefaultWindow())
        .reduce((earlier, later) -> later)
        .ifPresent(previous -> poll.inheritFrom(previous.getValue(), job));
    if (siblings.size() == MAX_POLL_COUNT) {
      removePoll(siblings.get(0).getKey());
    }
    polls.put(key, poll);
    registerPoll(poll);
    return poll;
  }

  private void adoptPlacement(long nowNanos) {
    for (Iterator<Map.Entry<PollKey, RankingPoll>> iterator = polls.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<PollKey, RankingPoll> entry = iterator.next();
      RankingPoll poll = entry.getValue();
      JobPlacement job = jobs.apply(poll.getJobId());
      if (job == null || !poll.matchesJob(job.getTopology())) {
        iterator.remove();
        unregisterPoll(poll);
      } else if (!poll.matchesOwners(job.getTopology())) {
        unregisterPoll(poll);
        entry.setValue(poll.createSuccessor(job.getTopology(), random.nextLong(), nowNanos));
        registerPoll(entry.getValue());
      }
    }
  }

  private void removeIdlePolls(long nowNanos) {
    polls.entrySet().stream()
        .takeWhile(entry -> nowNanos - entry.getValue().getLastReadNanos() >= IDLE_TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removePoll);
  }

  private void sendQueries(long nowNanos) {
    Iterator<RankingPoll> duePolls =
        polls.values().stream()
            .filter(poll -> poll.getDueNanos() <= nowNanos)
            .sorted(Comparator.comparingLong(RankingPoll::computeSendPriority))
            .toList()
            .iterator();
    int queryCount = 0;
    while (queryCount < MAX_QUERIES_PER_STEP && duePolls.hasNext()) {
      RankingPoll poll = duePolls.next();
      long previousBytes = poll.getMemoryBytes();
      JobPlacement job = Objects.requireNonNull(jobs.apply(poll.getJobId()));
      queryCount += poll.sendQueries(job, nowNanos, MAX_QUERIES_PER_STEP - queryCount);
      handlePollChange(poll, previousBytes);
    }
    nextQueryNanos = nowNanos + queryCount * INTERVAL_NANOS_PER_QUERY;
    nextDueNanos =
        polls.values().stream().mapToLong(RankingPoll::getDueNanos).min().orElse(Clock.NEVER);
  }

  /** Returns when the rate allows the next waiting reply. */
  private long answerReads(long nowNanos) {
    while (!answerablePolls.isEmpty() && repliesCoveredNanos <= nowNanos + REPLY_BURST_NANOS) {
      RankingPoll poll = answerablePolls.iterator().next();
      answerablePolls.remove(poll);
      long previousBytes = poll.getMemoryBytes();
      repliesCoveredNanos =
          Math.max(repliesCoveredNanos, nowNanos)
              + poll.answerRead(nowNanos) * INTERVAL_NANOS_PER_REPLY_BYTE;
      handlePollChange(poll, previousBytes);
    }
    return answerablePolls.isEmpty() ? Clock.NEVER : repliesCoveredNanos - REPLY_BURST_NANOS;
  }

  /** The poll with the latest read always stays. */
  private void evictPollsOverLimit() {
    while (polls.size() > 1) {
      boolean isAreaFull = memory.getUsedBytes() > memory.getLimitBytes();
      if (memoryBytes <= memory.getLimitBytes() / (isAreaFull ? FULL_AREA_DIVISOR : AREA_DIVISOR)) {
        return;
      }
      removePoll(polls.keySet().iterator().next());
    }
  }

  private void handlePollChange(RankingPoll poll, long previousBytes) {
    addMemoryBytes(poll.getMemoryBytes() - previousBytes);
    nextDueNanos = Math.min(nextDueNanos, poll.getDueNanos());
    if (poll.hasAnswerableRead()) {
      answerablePolls.add(poll);
    }
  }

  private void registerPoll(RankingPoll poll) {
    pollsById.put(poll.getId(), poll);
    handlePollChange(poll, 0);
  }

  private void removePoll(PollKey key) {
    unregisterPoll(Objects.requireNonNull(polls.remove(key)));
  }

  private void unregisterPoll(RankingPoll poll) {
    pollsById.remove(poll.getId());
    answerablePolls.remove(poll);
    addMemoryBytes(-poll.getMemoryBytes());
  }

  private void addMemoryBytes(long byteCount) {
    memoryBytes += byteCount;
    memory.addBytes(byteCount);
  }
}
