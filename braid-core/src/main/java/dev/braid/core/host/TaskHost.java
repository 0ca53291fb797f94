package dev.braid.core.host;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.NoticeBatch;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.lease.Lease;
import dev.braid.core.rank.Ranker;
import dev.braid.core.rank.TopReader;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.PageRouter;
import dev.braid.core.read.ReadProbe;
import dev.braid.core.read.ReadRelay;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.ReadRouter;
import dev.braid.core.read.ReadServer;
import dev.braid.core.task.LoopServices;
import dev.braid.core.task.ScanPacer;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one event loop. All methods must be called on that loop, and {@link #step} must
 * follow any other call or callback.
 *
 * <p>Everything that the tasks send waits in one {@link Outbox} until a step flushes it, and leaves
 * only if the lease holds then. That is R5 for every message: read the value, check the lease,
 * send.
 */
public final class TaskHost {
  /** The cause in the reports of a task that {@link #restartTask} ended. */
  public static final String RESTART_CAUSE = "restart requested";

  private final HostEnvironment environment;
  private final Outbox outbox;
  private final LoopServices services;
  private final ReadRouter reads;
  private final ReadRelay relay;
  private final PageRouter pages;
  private final TopReader topReads;
  private final Ranker ranker;
  private final Int2ObjectOpenHashMap<JobPlacement> jobs = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<TaskRunner> runners =
      new Long2ObjectLinkedOpenHashMap<>();

  private final JobScheduler<JobRunners> scheduler;

  /**
   * The highest epoch of each task that has run here, so that no placement can start it again (R6).
   * The agent never assigns an epoch again once its job has stopped running.
   */
  private final Long2IntOpenHashMap startedEpochs = new Long2IntOpenHashMap();

  private final Long2ObjectLinkedOpenHashMap<TaskPreloader> preloaders =
      new Long2ObjectLinkedOpenHashMap<>();

  private final EarlyLoads earlyLoads;
  private @Nullable Lease lease;

  private boolean hasReadMessages;

  public TaskHost(HostEnvironment environment) {
    this.environment = environment;
    this.scheduler = new JobScheduler<>(environment.clock());
    this.outbox = new Outbox(environment.endpoint());
    this.services =
        new LoopServices(
            environment.clock(),
            environment.random(),
            outbox,
            environment.background(),
            environment.connectors(),
            environment.memory(),
            environment.settings(),
            new ScanPacer());
    this.earlyLoads = new EarlyLoads(environment, services);
    this.reads =
        new ReadRouter(
            environment.clock(),
            environment.random(),
            outbox,
            environment.inbox(),
            jobs::get,
            environment.memory().getPool(MemoryArea.REQUESTS),
            environment.settings().maxDirectReadWorkerCount());
    this.relay = new ReadRelay(environment.endpoint(), environment.network());
    this.pages =
        new PageRouter(environment.clock(), environment.random(), outbox, jobs::get, reads);
    this.topReads =
        new TopReader(environment.clock(), environment.random(), outbox, jobs::get, this::read);
    this.ranker =
        new Ranker(
            environment.clock(),
            environment.random(),
            outbox,
            jobs::get,
            environment.memory().getPool(MemoryArea.STATE));
  }

  /** Stops the epochs that {@code assignment} does not list, then starts its new ones. */
  @SuppressWarnings("ReferenceEquality")
  public void applyAssignment(HostAssignment assignment) {
    if (lease != assignment.lease()) {
      stopAllTasks();
      lease = assignment.lease();
    }
    jobs.clear();
    assignment.jobs().forEach(job -> jobs.put(job.getTopology().id(), job));
    reads.handlePlacementChange();
    ranker.handlePlacementChange();
    startedEpochs.keySet().removeIf(key -> !jobs.containsKey((int) (key >>> 32)));
    Long2IntOpenHashMap assignedEpochs = new Long2IntOpenHashMap();
    assignment
        .tasks()
        .forEach(task -> assignedEpochs.put(packKey(task.jobId(), task.task()), task.epoch()));
    for (long key : runners.keySet().toLongArray()) {
      if (runners.get(key).getEpoch() != assignedEpochs.get(key)) {
        stopTask(key);
      }
    }
    for (TaskAssignment task : assignment.tasks()) {
      long key = packKey(task.jobId(), task.task());
      if (runners.containsKey(key)) {
        runners.get(key).handleAssignment(task, jobs.get(task.jobId()));
      } else if (task.epoch() > startedEpochs.get(key)) {
        startedEpochs.put(key, task.epoch());
        runners.put(
            key,
            new TaskRunner(
                environment,
                services,
                assignment.lease(),
                getJobRunners(key).getFinalWrites(),
                task,
                jobs.get(task.jobId())));
        getJobRunners(key).addRunner(key, runners.get(key));
        EarlyLoad early = earlyLoads.findLoad(task, jobs.get(task.jobId()));
        if (early != null) {
          runners.get(key).adoptLoad(early);
        }
        if (preloaders.containsKey(key)) {
          runners.get(key).adoptRefill(preloaders.get(key).transferRefill());
        }
      }
    }
    earlyLoads.applyAssignment(assignment, jobs::get);
    applyPreloads(assignment.preloads().stream().filter(each -> !each.isEarlyLoad()).toList());
  }

  /**
   * Delivers a packet's messages. One for a task that is not here is dropped, which is always safe.
   *
   * @throws dev.braid.base.bytes.FormatException if the packet is malformed
   */
  public void handlePacket(byte[] packet) {
    PacketFormat.readMessages(packet, this::handleMessage);
  }

  /** Delivers only those messages of a packet whose type matches {@code filter}. */
  public void handlePacket(byte[] packet, Predicate<MessageType> filter) {
    PacketFormat.readMessages(
        packet,
        message -> {
          if (filter.test(message.header().type())) {
            handleMessage(message);
          }
        });
  }

  /**
   * Does a bounded amount of work, sends the resulting packets, and returns the time of the next
   * call.
   */
  public long step() {
    // Other loops wait for these, so they leave before this loop's own work (journal/reads.md).
    if (hasReadMessages && hasLease()) {
      outbox.flush(environment.network());
    }
    hasReadMessages = false;
    Clock clock = environment.clock();
    long relayNanos = relay.step(clock.getNanos());
    reads.completeAnsweredReads();
    boolean hasLease = hasLease();
    long deadline =
        hasLease || runners.isEmpty()
            ? Clock.NEVER
            : clock.getNanos() + environment.settings().retryIntervalNanos();
    long nowNanos = clock.getNanos();
    deadline = Math.min(deadline, scheduler.stepJobs(job -> job.stepTasks(hasLease)));
    for (TaskPreloader preloader : preloaders.values()) {
      deadline = Math.min(deadline, preloader.step(nowNanos));
    }
    deadline = Math.min(deadline, earlyLoads.step());
    deadline = Math.min(deadline, reads.step(nowNanos));
    deadline = Math.min(deadline, pages.step(nowNanos));
    deadline = Math.min(deadline, relayNanos);
    deadline = Math.min(deadline, Math.min(topReads.step(nowNanos), ranker.step(nowNanos)));
    if (!outbox.isEmpty()) {
      if (hasLease()) {
        outbox.flush(environment.network());
      } else {
        outbox.discardMessages();
      }
    }
    return deadline;
  }

  /**
   * Reads keys of any job from their owners. {@code onResults} always runs, with one result for
   * each key.
   */
  public void read(ReadRequest request, Consumer<List<ReadResult>> onResults) {
    hasReadMessages = true;
    reads.startRead(request, onResults);
  }

  /**
   * Reads a page of any job's aggregate task. {@code onResult} always runs, and is empty after a
   * timeout.
   */
  public void readPage(PageRequest request, Consumer<Optional<PageResult>> onResult) {
    pages.startRead(request, onResult);
  }

  /** Reads a ranking of any job. {@code onResult} always runs. */
  public void readTop(TopRequest request, Consumer<TopResult> onResult) {
    topReads.startRead(request, onResult);
  }

  /**
   * Discards a task's memory and recovers it after {@code holdNanos}. Returns false if it is not
   * here.
   */
  public boolean restartTask(int jobId, TaskId task, long holdNanos) {
    TaskRunner runner = runners.get(packKey(jobId, task));
    if (runner != null) {
      runner.restart(holdNanos, RESTART_CAUSE);
    }
    return runner != null;
  }

  /**
   * Asks the job's publishing tasks for a backup, once for each {@code requestId}, and returns
   * those that have completed it.
   */
  public List<TaskId> pollBackups(int jobId, long requestId) {
    return runners.values().stream()
        .filter(runner -> runner.getAssignment().jobId() == jobId && runner.pollBackup(requestId))
        .map(runner -> runner.getAssignment().task())
        .toList();
  }

  /** Returns the number of tasks that run or are preloaded here. */
  public int countTasks() {
    return runners.size() + preloaders.size() + earlyLoads.countLoads();
  }

  public List<TaskStatistics> collectStatistics() {
    return runners.values().stream().map(TaskRunner::collectStatistics).toList();
  }

  public void close() {
    stopAllTasks();
    reads.close();
    pages.close();
    topReads.close();
    ranker.close();
  }

  private JobRunners getJobRunners(long key) {
    return scheduler.findOrAddJob(
        (int) (key >>> 32), () -> new JobRunners(environment.clock(), environment.random()));
  }

  private void stopTask(long key) {
    getJobRunners(key).removeRunner(key);
    scheduler.removeJobs(JobRunners::isEmpty);
    runners.remove(key).stop();
  }

  private void applyPreloads(List<PreloadAssignment> preloads) {
    LongOpenHashSet assignedKeys = new LongOpenHashSet();
    for (PreloadAssignment preload : preloads) {
      long key = packKey(preload.jobId(), preload.task());
      assignedKeys.add(key);
      if (preloaders.containsKey(key)
          && preloaders.get(key).isOutdated(jobs.get(preload.jobId()).getTopology())) {
        preloaders.remove(key).close();
      }
      if (preloaders.containsKey(key)) {
        preloaders.get(key).handleAssignment(preload);
      } else {
        preloaders.put(
            key, new TaskPreloader(environment, jobs.get(preload.jobId()).getTopology(), preload));
      }
      preloaders.get(key).maybeStartRefill(() -> createRefill(preload));
    }
    for (long key : preloaders.keySet().toLongArray()) {
      if (!assignedKeys.contains(key)) {
        preloaders.remove(key).close();
      }
    }
  }

  private EarlyLoad createRefill(PreloadAssignment source) {
    return new EarlyLoad(
        environment, services, Objects.requireNonNull(lease), source, jobs.get(source.jobId()));
  }

  private void handleMessage(Message message) {
    if (relay.maybeForwardMessage(message)) {
      return;
    }
    MessageType type = message.header().type();
    TaskRunner runner = runners.get(packKey(message.header().jobId(), message.target()));
    hasReadMessages |= type.isRowQuery();
    if (type == MessageType.DELTA_NOTICES) {
      handleNotices(message);
    } else if (type == MessageType.READ_REPLY && message.target().kind() != TaskKind.SINK) {
      reads.handleReply(message);
    } else if (type == MessageType.PAGE_REPLY) {
      pages.handleReply(message);
    } else if (type == MessageType.TOP_QUERY) {
      ranker.handleQuery(message);
    } else if (type == MessageType.CANDIDATE_REPLY) {
      ranker.handleReport(message);
    } else if (type == MessageType.TOP_REPLY) {
      topReads.handleReply(message);
    } else if (type == MessageType.READ_PROBE) {
      ReadServer.answerProbe(outbox, message);
    } else if (type == MessageType.READ_PROBE_REPLY) {
      ReadProbe probe = ReadProbe.readFrom(message.payload());
      reads.handleProbeReply(message, probe);
      pages.handleProbeReply(message, probe);
    } else if (type.isRowQuery() && (runner == null || !runner.isRestored())) {
      ReadServer.answerQuery(outbox, message, key -> ReadResult.UNAVAILABLE);
    } else if (runner != null) {
      scheduler.runAndCharge(message.header().jobId(), () -> runner.handleMessage(message));
    }
  }

  private void handleNotices(Message message) {
    MessageHeader header = message.header();
    SourceProgress progress = SourceProgress.decode(header.fields());
    NoticeBatch.readNotices(
        message,
        (task, notice) -> {
          TaskRunner runner = runners.get(packKey(header.jobId(), task));
          if (runner != null) {
            runner.handleNotice(header.sender().index(), notice, progress);
          }
        });
  }

  /** Also drops their unsent messages, which a later session's lease must not cover. */
  private void stopAllTasks() {
    while (!runners.isEmpty()) {
      stopTask(runners.firstLongKey());
    }
    applyPreloads(List.of());
    earlyLoads.closeLoads();
    outbox.discardMessages();
  }

  private boolean hasLease() {
    return lease != null && lease.isValid();
  }

  static long packKey(int jobId, TaskId task) {
    return (long) jobId << 32 | task.pack();
  }
}
