package dev.braid.server.runtime;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Clock;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * One thread that serves sockets and drives one state machine. Each iteration handles ready
 * sockets, runs the inbox, steps the state machine, and sleeps until its deadline or the next
 * event. An exception from the inbox or from a step ends the process.
 *
 * <p>Waking a thread with cold caches costs more than handling a small packet. So a loop can work
 * in {@linkplain #setRoundInterval rounds}, and wake other loops {@linkplain #batchWakeUps once for
 * many entries}. See journal/thin-worker.md.
 */
public final class EventLoop implements Executor, AutoCloseable {
  /** What a loop drives. */
  public interface StateMachine {
    /** Does a bounded amount of work and returns the next deadline on the {@link Clock}. */
    long step();
  }

  private static final long INBOX_LIMIT_BYTES = 32 << 20;

  /** The heap that an inbox entry takes beside its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** The time for which a busy inbox, or Netty's task queue, may delay the other phases. */
  private static final long PHASE_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * The inbox holds the writes to peers, and nothing limits the time for reading hundreds of ready
   * sockets. So an inbox with a backlog gets as long as the sockets took, up to this. See
   * journal/many-machines.md.
   */
  private static final long MAX_BACKLOG_PHASE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The selector rounds to the nearest millisecond, and would spin if it woke early. */
  private static final long ROUND_UP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long MAX_SLEEP_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long CLOSE_TIMEOUT_MILLIS = 10_000;

  /** A poll that takes this fraction of a round shows a heavy load, so the next follows at once. */
  private static final int HEAVY_POLL_DIVISOR = 4;

  private static final long NO_ROUND = Long.MIN_VALUE;
  private static final ThreadLocal<EventLoop> CURRENT_LOOP = new ThreadLocal<>();

  private final Clock clock;
  private final Thread thread;
  private final ManualIoEventLoop ioLoop;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private volatile ByteBudget inboxBudget = new ByteBudget(INBOX_LIMIT_BYTES);

  /** Has its own phase before each step, so that neither inbox waits for the other's backlog. */
  private final Queue<Runnable> priorityInbox = new ConcurrentLinkedQueue<>();

  private volatile ByteBudget priorityBudget = new ByteBudget(INBOX_LIMIT_BYTES);
  private StateMachine stateMachine = () -> Clock.NEVER;
  private volatile boolean isClosed;
  private volatile long inboxPhaseNanos = PHASE_LIMIT_NANOS;

  /** When the loop last stopped waiting for work, or {@link Clock#NEVER} while it waits. */
  private volatile long busySinceNanos = Clock.NEVER;

  /** Only the loop's thread writes it. */
  private final AtomicLong iterationCount = new AtomicLong();

  private volatile long roundNanos;
  private volatile boolean isParked;
  private volatile Set<EventLoop> batchedLoops = Set.of();

  // Only the loop's thread uses these two.
  private final Set<EventLoop> loopsToWake = new HashSet<>();
  private long nextRoundNanos = NO_ROUND;

  private EventLoop(String name, Clock clock) {
    this.clock = clock;
    thread = FatalErrors.createThreadFactory(name).newThread(this::runUntilClosed);
    ioLoop =
        new ManualIoEventLoop(thread, NioIoHandler.newFactory()) {
          @Override
          protected boolean canBlock() {
            return !hasEntries();
          }
        };
  }

  /** Starts a loop that has no state machine yet. */
  public static EventLoop start(String name, Clock clock) {
    EventLoop loop = new EventLoop(name, clock);
    loop.thread.start();
    return loop;
  }

  /** Steps {@code machine} after each batch of inbox entries, and at its deadlines. */
  public void setStateMachine(StateMachine machine) {
    execute(() -> stateMachine = machine);
  }

  /**
   * Returns the Netty side of this thread. Its handlers reach the state machine through the inbox,
   * because Netty catches their exceptions and no step follows them.
   */
  public io.netty.channel.EventLoop getIoLoop() {
    return ioLoop;
  }

  /** Queues {@code action} from any thread. The caller bounds the number that it has queued. */
  @Override
  public void execute(Runnable action) {
    addEntry(inbox, action);
  }

  /** Like {@link #execute}, but {@code action} may overtake the entries of the ordinary inbox. */
  public void executeWithPriority(Runnable action) {
    addEntry(priorityInbox, action);
  }

  private void addEntry(Queue<Runnable> queue, Runnable action) {
    if (!isClosed) {
      queue.add(action);
      EventLoop caller = CURRENT_LOOP.get();
      if (caller != null && caller.batchedLoops.contains(this)) {
        caller.loopsToWake.add(this);
      } else if (!ioLoop.inEventLoop()) {
        wakeThread();
      }
    }
  }

  private void wakeThread() {
    if (isParked) {
      LockSupport.unpark(thread);
    } else {
      ioLoop.wakeup();
    }
  }

  /**
   * Leaves the sockets and Netty's own tasks alone for {@code interval} after each poll that had
   * some work, unless that was much. Inbox entries, deadlines and writes do not wait for a round,
   * nor does the first input after an empty one. Zero ends the rounds. Thread-safe.
   */
  public void setRoundInterval(Duration interval) {
    roundNanos = interval.toNanos();
  }

  /**
   * Makes the entries that this loop adds to {@code loops} wake those only before and after its
   * step. This loop must never block on their results. Thread-safe.
   */
  public void batchWakeUps(Set<EventLoop> loops) {
    batchedLoops = Set.copyOf(loops);
  }

  /** Lets a busy inbox delay each step by up to {@code limit}. */
  public void setInboxPhaseLimit(Duration limit) {
    inboxPhaseNanos = limit.toNanos();
  }

  /** Makes the messages that are offered from now on count toward {@code pool}. */
  public void setInboxPool(MemoryPool pool) {
    inboxBudget = new ByteBudget(INBOX_LIMIT_BYTES, pool);
    priorityBudget = new ByteBudget(INBOX_LIMIT_BYTES, pool);
  }

  /** Queues the delivery of a message of {@code sizeBytes}, or returns false if too many wait. */
  public boolean offerMessage(int sizeBytes, Runnable delivery) {
    return offerEntry(inbox, inboxBudget, sizeBytes, delivery);
  }

  /** Like {@link #offerMessage}, in the order of {@link #executeWithPriority}. */
  public boolean offerPriorityMessage(int sizeBytes, Runnable delivery) {
    return offerEntry(priorityInbox, priorityBudget, sizeBytes, delivery);
  }

  private boolean offerEntry(
      Queue<Runnable> queue, ByteBudget budget, int sizeBytes, Runnable delivery) {
    long costBytes = (long) sizeBytes + ENTRY_OVERHEAD_BYTES;
    if (!budget.tryReserve(costBytes)) {
      return false;
    }
    addEntry(
        queue,
        () -> {
          budget.release(costBytes);
          delivery.run();
        });
    return true;
  }

  /** Evaluates {@code query} on this loop. */
  public <T> CompletableFuture<T> submitQuery(Supplier<T> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> result.complete(query.get()));
    return result;
  }

  /** Returns for how long the loop has had work without interruption. Thread-safe. */
  public long measureBusyNanos() {
    long sinceNanos = busySinceNanos;
    return sinceNanos == Clock.NEVER ? 0 : clock.getNanos() - sinceNanos;
  }

  /** Counts an iteration of the loop that the calling thread runs, if it runs one. */
  static void countProgress() {
    EventLoop loop = CURRENT_LOOP.get();
    if (loop != null) {
      loop.iterationCount.incrementAndGet();
    }
  }

  long getIterationCount() {
    return iterationCount.get();
  }

  Thread getThread() {
    return thread;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Runs what is queued, closes this loop's sockets and waits for its thread to end. */
  @Override
  public void close() {
    requestClose(() -> {});
    try {
      thread.join(CLOSE_TIMEOUT_MILLIS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Queues {@code finalAction}, after which no inbox entry and no step runs. */
  public void requestClose(Runnable finalAction) {
    execute(
        () -> {
          isClosed = true;
          finalAction.run();
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void runUntilClosed() {
    CURRENT_LOOP.set(this);
    long deadlineNanos = Clock.NEVER;
    while (!isClosed) {
      iterationCount.lazySet(iterationCount.get() + 1);
      long nowNanos = clock.getNanos();
      boolean hasBacklog = hasEntries();
      if (nowNanos < nextRoundNanos) {
        parkUntil(Math.min(deadlineNanos, nextRoundNanos));
      } else {
        pollSockets(nowNanos, deadlineNanos);
      }
      long socketNanos =
          hasBacklog ? Math.min(clock.getNanos() - nowNanos, MAX_BACKLOG_PHASE_NANOS) : 0;
      long phaseNanos = Math.max(inboxPhaseNanos, socketNanos);
      boolean hasRunEntries = runInbox(inbox, phaseNanos);
      hasRunEntries |= runInbox(priorityInbox, phaseNanos);
      wakeBatchedLoops();
      if (!isClosed && (hasRunEntries || deadlineNanos <= clock.getNanos())) {
        deadlineNanos = stateMachine.step();
        wakeBatchedLoops();
      }
    }
    ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!ioLoop.isTerminated()) {
      ioLoop.runNow();
    }
  }

  /** Waits for a socket only if neither a round nor the deadline is due. */
  private void pollSockets(long nowNanos, long deadlineNanos) {
    long intervalNanos = roundNanos;
    int eventCount;
    if (nextRoundNanos != NO_ROUND || deadlineNanos <= nowNanos) {
      eventCount = ioLoop.runNow(PHASE_LIMIT_NANOS);
      boolean isHeavy = clock.getNanos() - nowNanos >= intervalNanos / HEAVY_POLL_DIVISOR;
      nextRoundNanos = isHeavy ? nowNanos : nowNanos + intervalNanos;
    } else {
      if (!hasEntries()) {
        busySinceNanos = Clock.NEVER;
      }
      long sleepNanos = Math.min(deadlineNanos - nowNanos, MAX_SLEEP_NANOS);
      eventCount = ioLoop.run(sleepNanos + ROUND_UP_NANOS, PHASE_LIMIT_NANOS);
      long wakeNanos = clock.getNanos();
      busySinceNanos = Math.min(busySinceNanos, wakeNanos);
      nextRoundNanos = wakeNanos + intervalNanos;
    }
    if (eventCount == 0 || intervalNanos == 0) {
      nextRoundNanos = NO_ROUND;
    }
  }

  /** Returns early for an inbox entry, but not for a socket. */
  private void parkUntil(long endNanos) {
    isParked = true;
    long sleepNanos = endNanos - clock.getNanos();
    if (!hasEntries() && sleepNanos > 0) {
      busySinceNanos = Clock.NEVER;
      LockSupport.parkNanos(sleepNanos);
      busySinceNanos = clock.getNanos();
    }
    isParked = false;
  }

  private void wakeBatchedLoops() {
    if (!loopsToWake.isEmpty()) {
      loopsToWake.forEach(EventLoop::wakeThread);
      loopsToWake.clear();
    }
  }

  private boolean hasEntries() {
    return !inbox.isEmpty() || !priorityInbox.isEmpty();
  }

  /** Runs queued actions for at most {@code durationNanos}. */
  private boolean runInbox(Queue<Runnable> queue, long durationNanos) {
    if (isClosed || queue.isEmpty()) {
      return false;
    }
    long limitNanos = clock.getNanos() + durationNanos;
    for (Runnable entry = queue.poll(); entry != null; entry = queue.poll()) {
      entry.run();
      if (isClosed || clock.getNanos() >= limitNanos) {
        break;
      }
    }
    return true;
  }
}
