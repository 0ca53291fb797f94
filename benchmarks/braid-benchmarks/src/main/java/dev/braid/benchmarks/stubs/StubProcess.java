package dev.braid.benchmarks.stubs;

import dev.braid.cli.Braid;
import dev.braid.cli.cluster.LoopbackPorts;
import dev.braid.server.api.NodeClient;
import dev.braid.server.http.StorageHeader;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.security.NodeTls;
import dev.braid.server.security.Secret;
import dev.braid.server.security.SecuritySettings;
import dev.braid.state.store.DiskCache;
import dev.braid.state.store.StoreResources;
import dev.braid.state.store.StoreSettings;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The main class of a process with many stub workers. It logs each lapse of a lease, and each long
 * delay of a loop that agents share, since that can cause a lapse too.
 */
@Command(name = "stub-workers")
public final class StubProcess implements Callable<Integer> {
  static final int WORKERS_PER_RACK = 15;
  static final String LAPSE_PREFIX = "lease lapsed: ";
  static final String DELAY_PREFIX = "control loop delay in ms: ";
  static final String GRANT_DELAY_PREFIX = "grant delay in ms: ";
  static final String PROGRESS_AGE_PREFIX = "age of complete_through in ms: ";

  private static final String ID_PREFIX = "stub-";
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_JOINING_COUNT = 20;
  private static final int POOL_THREAD_COUNT = 2;
  private static final int WORKERS_PER_LOOP = 1000;
  private static final long MIN_LOGGED_DELAY_MILLIS = 50;

  private final LongAccumulator maxProgressAgeMillis = new LongAccumulator(Math::max, 0);

  @Option(names = "--first-index", required = true)
  private int firstIndex;

  @Option(names = "--count", required = true)
  private int workerCount;

  @Option(names = "--coordinators", required = true, split = ",")
  private List<String> coordinatorAddresses = List.of();

  @Option(names = "--storage", required = true)
  private String storage = "";

  public static void main(String[] arguments) {
    System.exit(Braid.executeCommand(new StubProcess(), arguments));
  }

  /** Starts one worker in each interval, and runs until its parent process has exited. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    List<StubWorker.Resources> groups = new ArrayList<>();
    CompletableFuture<?> parentExit = ProcessHandle.current().parent().orElseThrow().onExit();
    List<StubWorker> workers = new ArrayList<>();
    BitSet leaseHolders = new BitSet();
    while (!parentExit.isDone()) {
      if (workers.size() < workerCount
          && workers.size() - leaseHolders.cardinality() < MAX_JOINING_COUNT) {
        if (workers.size() % WORKERS_PER_LOOP == 0) {
          groups.add(createResources());
        }
        StubWorker.Resources resources = groups.get(groups.size() - 1);
        int index = firstIndex + workers.size();
        workers.add(new StubWorker(formatId(index), "rack-" + index / WORKERS_PER_RACK, resources));
      }
      for (int index = 0; index < workers.size(); index++) {
        boolean hasLease = workers.get(index).hasLease();
        if (leaseHolders.get(index) && !hasLease) {
          System.out.println(LAPSE_PREFIX + formatId(firstIndex + index));
        }
        leaseHolders.set(index, hasLease);
      }
      groups.forEach(group -> logDelay(group.controlLoop()));
      long ageMillis = maxProgressAgeMillis.getThenReset();
      if (ageMillis > 0) {
        System.out.println(PROGRESS_AGE_PREFIX + ageMillis);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return 0;
  }

  static String formatId(int index) {
    return ID_PREFIX + index;
  }

  static boolean isStub(String workerId) {
    return workerId.startsWith(ID_PREFIX);
  }

  private static void logDelay(EventLoop loop) {
    long startNanos = System.nanoTime();
    loop.execute(
        () -> {
          long delayMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
          if (delayMillis >= MIN_LOGGED_DELAY_MILLIS) {
            System.out.println(DELAY_PREFIX + delayMillis);
          }
        });
  }

  /** Only in a process with few stubs is this the coordinators' delay, and not its own loop's. */
  private static void logGrantDelay(long delayNanos) {
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(delayNanos);
    if (delayMillis >= MIN_LOGGED_DELAY_MILLIS) {
      System.out.println(GRANT_DELAY_PREFIX + delayMillis);
    }
  }

  private StubWorker.Resources createResources() throws IOException {
    NodeTls tls = System.getenv().containsKey("BRAID_CLUSTER_SECRET") ? createTls() : null;
    Executor executor = new BackgroundPool("http", POOL_THREAD_COUNT);
    Queue<Runnable> updates = new ArrayDeque<>();
    return new StubWorker.Resources(
        coordinatorAddresses,
        storage,
        startLoop("control", updates),
        startLoop("data", new ArrayDeque<>()),
        updates,
        workerCount <= WORKERS_PER_RACK ? StubProcess::logGrantDelay : delayNanos -> {},
        maxProgressAgeMillis::accumulate,
        executor,
        tls,
        new NodeClient(executor, executor, tls, StorageHeader.ofStorage(storage)),
        new StoreResources(StoreSettings.forMemoryBudget(64 << 20), DiskCache.NONE),
        new StateFilter.UpdateCache());
  }

  private static NodeTls createTls() throws IOException {
    SecuritySettings security =
        new SecuritySettings(
            readSecrets("BRAID_CLUSTER_SECRET"), readSecrets("BRAID_ADMIN_TOKEN"), List.of(), null);
    return new NodeTls(security, LoopbackPorts.HOST, new BackgroundPool("tls", POOL_THREAD_COUNT));
  }

  /**
   * The loop works in rounds, because a wake-up costs more than the message that causes it. It
   * spends the time between two on {@code deferredActions}.
   */
  private static EventLoop startLoop(String name, Queue<Runnable> deferredActions) {
    EventLoop loop = EventLoop.start(name, SystemClock.INSTANCE);
    loop.setStateMachine(
        () -> {
          long endNanos = System.nanoTime() + ROUND_INTERVAL_NANOS;
          while (!deferredActions.isEmpty() && System.nanoTime() < endNanos) {
            deferredActions.remove().run();
          }
          LockSupport.parkNanos(endNanos - System.nanoTime());
          return 0;
        });
    return loop;
  }

  private static List<Secret> readSecrets(String variable) {
    return Secret.parseList(System.getenv().getOrDefault(variable, ""), variable);
  }
}
