package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.state.ParentStore;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStore;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the asynchronous work of one store. Every continuation passes through here, so that none
 * runs after the store has closed or failed, and each is followed by a step.
 */
final class StoreContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreContext.class);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_BACKOFF_DOUBLINGS = 7;
  private static final long MAX_BACKOFF_NANOS = MIN_BACKOFF_NANOS << MAX_BACKOFF_DOUBLINGS;

  /** 40,000 tasks whose requests all fail then retry once in 45 s, and so less than they write. */
  private static final int PACED_RETRIES_PER_SPREAD = 20;

  private static final int MAX_PACED_BACKOFF_DOUBLINGS = 12;
  private static final long MAX_HEDGED_OBJECT_BYTES = 256 << 10;

  final StoreSpecification specification;
  final StoreResources resources;
  final StoreSettings settings;
  final MemoryAccount memory;
  final FetchSlots slots;
  final DownloadQueue downloads;
  final BufferReservations checkpointLoads;
  final BufferReservations cachedSegmentReads;
  final LargeRestorePermit restorePermit = new LargeRestorePermit(this);

  /** The open pages of all scans of the store. */
  int scanPageCount;

  /** Whether the last page of any {@link RunScan} had many matches. The next scan assumes so. */
  boolean wasScanDense;

  private final StoreEnvironment environment;
  private final ObjectStore objects;
  private final Runnable stepRequester;
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(1, Comparator.comparingLong(Timer::deadlineNanos));
  private @Nullable RuntimeException failure;
  private boolean isClosed;
  private boolean hasWritten;
  private long restoredBytes;
  private long pendingBytes;

  /** The requests under the backup prefix whose attempts have all failed, oldest first. */
  private final Map<Object, TaskStore.FailingRequest> failingBackupRequests =
      new LinkedHashMap<>(0);

  private record Timer(long deadlineNanos, Runnable action) {}

  StoreContext(
      StoreEnvironment environment, StoreSpecification specification, Runnable stepRequester) {
    this.environment = environment;
    this.specification = specification;
    ParentStore parent = specification.parent();
    this.objects =
        parent == null
            ? environment.objects()
            : new InheritingObjectStore(environment.objects(), specification, parent);
    this.stepRequester = stepRequester;
    this.resources = environment.resources();
    this.settings = resources.settings;
    this.memory = new MemoryAccount(resources.memoryPool.openAccount(specification.jobId()));
    this.slots = new FetchSlots(this, resources.fetchWindow);
    this.downloads = new DownloadQueue(this, resources.waitingStoreCounts);
    this.checkpointLoads = new BufferReservations(this, resources.checkpointLoads);
    this.cachedSegmentReads = new BufferReservations(this, resources.cachedSegmentReads);
  }

  long getNanos() {
    return environment.clock().getNanos();
  }

  long getWallMillis() {
    return environment.clock().getWallMillis();
  }

  String getFullName(ObjectName name) {
    return specification.prefix() + name;
  }

  boolean isObjectStoreSlow() {
    return resources.writeLatency.isSlow(getNanos());
  }

  /** See {@link dev.braid.state.BackupSpecification#spreadNanos}. */
  long getSpreadNanos() {
    return specification.backup().spreadNanos();
  }

  /** Returns a time below {@code limitNanos}, or 0, that differs between tasks and purposes. */
  long hashDelayNanos(String purpose, long limitNanos) {
    long hash = HashCommon.murmurHash3((long) (purpose + specification.prefix()).hashCode());
    return Math.floorMod(hash, Math.max(1, limitNanos));
  }

  /** Returns the name under which the object store has the object, which may be the parent's. */
  String getStoredName(ObjectName name) {
    return objects instanceof InheritingObjectStore inheriting
        ? inheriting.resolveName(getFullName(name))
        : getFullName(name);
  }

  void requestStep() {
    stepRequester.run();
  }

  long getRestoredBytes() {
    return restoredBytes;
  }

  void addRestoredBytes(long byteCount) {
    restoredBytes += byteCount;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Changes the number of bytes that are left to download, here and in the worker's total. */
  void addPendingBytes(long byteCount) {
    pendingBytes += byteCount;
    resources.pendingRestoreBytes.addAndGet(byteCount);
  }

  void scheduleAction(long deadlineNanos, Runnable action) {
    timers.add(new Timer(deadlineNanos, action));
  }

  /** Throws the store's failure if it has one, and otherwise runs the actions that are due. */
  void runDueActions(long nowNanos) {
    if (failure != null) {
      throw failure;
    }
    while (getNextDeadline() <= nowNanos) {
      timers.remove().action().run();
    }
  }

  long getNextDeadline() {
    Timer next = timers.peek();
    return next == null ? Clock.NEVER : next.deadlineNanos();
  }

  /** Runs {@code work} off the event loop. If it throws, the store fails. */
  <T> void runInBackground(Callable<T> work, Consumer<T> onResult) {
    environment
        .background()
        .selectJob(specification.jobId())
        .submit(work, guardCallback(onResult, this::recordFailure));
  }

  /** Like {@link #runInBackground}, but corrupt input goes to {@code onCorrupt}. */
  <T> void decodeInBackground(
      Callable<T> work, Consumer<T> onResult, Consumer<FormatException> onCorrupt) {
    Consumer<Exception> onFailure =
        exception -> {
          if (exception instanceof FormatException corruption) {
            onCorrupt.accept(corruption);
          } else {
            recordFailure(exception);
          }
        };
    environment
        .background()
        .selectJob(specification.jobId())
        .submit(work, guardCallback(onResult, onFailure));
  }

  void getObject(ObjectName name, Consumer<Optional<StoredObject>> onResult) {
    getObject(getFullName(name), onResult);
  }

  void getObject(String fullName, Consumer<Optional<StoredObject>> onResult) {
    sendRequest("GET " + fullName, reply -> objects.get(fullName, reply), onResult, 0);
  }

  /** Reads an object of about {@code sizeBytes} that the start of this epoch waits for. */
  void getLoadedObject(String fullName, long sizeBytes, Consumer<Optional<StoredObject>> onResult) {
    Consumer<Callback<Optional<StoredObject>>> request = reply -> objects.get(fullName, reply);
    sendRequest(
        "GET " + fullName,
        sizeBytes <= MAX_HEDGED_OBJECT_BYTES ? hedgeDuringRecovery(request) : request,
        onResult,
        0);
  }

  void getRange(ObjectName name, int offset, int length, Consumer<Optional<byte[]>> onResult) {
    getRange(name, offset, length, () -> false, onResult);
  }

  /** Once {@code isCancelled} is true, no further attempt is sent, and the result may be empty. */
  void getRange(
      ObjectName name,
      int offset,
      int length,
      BooleanSupplier isCancelled,
      Consumer<Optional<byte[]>> onResult) {
    String fullName = getFullName(name);
    sendRequest(
        "GET " + fullName,
        /* isAwaited= */ true,
        reply -> {
          if (isCancelled.getAsBoolean()) {
            reply.handleSuccess(Optional.empty());
          } else {
            objects.getRange(fullName, offset, length, reply);
          }
        },
        onResult,
        0);
  }

  /** A retry writes the same content, so a failed attempt that lands late changes nothing. */
  void putObject(ObjectName name, byte[] content, Runnable onStored) {
    putObject(getFullName(name), content, onStored);
  }

  void putObject(String fullName, byte[] content, Runnable onStored) {
    hasWritten = true;
    long startNanos = getNanos();
    this.<String>sendRequest(
        "PUT " + fullName,
        reply -> objects.put(fullName, content, reply),
        tag -> {
          resources.writeLatency.recordWrite(content.length, startNanos, getNanos());
          onStored.run();
        },
        0);
  }

  /** The result is false if {@code source} does not exist. */
  void copyObject(String source, String target, Consumer<Boolean> onResult) {
    sendRequest(
        "COPY " + source + " to " + target,
        reply -> objects.copy(source, target, reply),
        onResult,
        0);
  }

  /** The result is also empty if an earlier attempt of this call has taken effect. */
  void compareAndSwap(
      String fullName,
      @Nullable String expectedTag,
      byte[] content,
      Consumer<Optional<String>> onResult) {
    sendRequest(
        "conditional PUT " + fullName,
        reply -> objects.compareAndSwap(fullName, expectedTag, content, reply),
        onResult,
        0);
  }

  void deleteObject(ObjectName name, Runnable onDeleted) {
    deleteObject(getFullName(name), onDeleted);
  }

  void deleteObject(String fullName, Runnable onDeleted) {
    this.<String>sendRequest(
        "DELETE " + fullName,
        reply -> objects.delete(fullName, reply),
        deleted -> onDeleted.run(),
        0);
  }

  void listObjects(Consumer<ObjectListing> onResult) {
    listObjects(specification.prefix(), onResult);
  }

  void listObjects(String prefix, Consumer<ObjectListing> onResult) {
    sendListing(prefix, reply -> objects.list(prefix, reply), onResult);
  }

  /** Lists the checkpoints from {@code first} on, and at least the objects of later sequences. */
  void listObjectsFrom(ObjectName first, Consumer<ObjectListing> onResult) {
    String fullName = getFullName(first);
    String startAfter = fullName.substring(0, fullName.length() - 1);
    sendListing(
        specification.prefix(),
        reply -> objects.listAfter(specification.prefix(), startAfter, reply),
        onResult);
  }

  Optional<TaskStore.FailingRequest> findFailingBackupRequest() {
    return failingBackupRequests.values().stream().findFirst();
  }

  void close() {
    isClosed = true;
    timers.clear();
    addPendingBytes(-pendingBytes);
    memory.close();
    slots.close();
    downloads.close();
    checkpointLoads.close();
    cachedSegmentReads.close();
    restorePermit.releasePermit();
  }

  private void sendListing(
      String prefix,
      Consumer<Callback<List<ObjectSummary>>> request,
      Consumer<ObjectListing> onResult) {

    sendRequest(
        "LIST " + prefix,
        hedgeDuringRecovery(request),
        summaries -> onResult.accept(ObjectListing.parseListing(prefix, summaries)),
        0);
  }

  /** A first epoch replaces no published results, and all tasks of a job start theirs together. */
  private <T> Consumer<Callback<T>> hedgeDuringRecovery(Consumer<Callback<T>> request) {
    if (specification.epoch() <= 1 || hasWritten) {
      return request;
    }
    HedgedRequest.Timer timer =
        (deadlineNanos, action) -> runContinuation(() -> scheduleAction(deadlineNanos, action));
    return reply ->
        new HedgedRequest<>(environment.clock(), timer, resources.hedgedAttempts, request, reply)
            .sendRequest();
  }

  private <T> void sendRequest(
      String description, Consumer<Callback<T>> request, Consumer<T> onResult, int failureCount) {
    sendRequest(description, /* isAwaited= */ !hasWritten, request, onResult, failureCount);
  }

  /**
   * Sends a request until it succeeds, with exponential back-off and jitter. Unless it {@code
   * isAwaited} by a key or by the task's start, a large job paces its retries. See
   * journal/store-budget.md.
   */
  private <T> void sendRequest(
      String description,
      boolean isAwaited,
      Consumer<Callback<T>> request,
      Consumer<T> onResult,
      int failureCount) {
    boolean isPaced = !isAwaited && getSpreadNanos() > 0;
    IntConsumer sendAgain =
        nextFailureCount ->
            sendRequest(description, isAwaited, request, onResult, nextFailureCount);
    int permitCount = isPaced && failureCount > 0 ? 1 : 0;
    if (permitCount > 0 && !resources.pacedRetries.tryAcquirePermit()) {
      scheduleRetry(
          computePacedBackoffNanos(failureCount, 0) + MAX_BACKOFF_NANOS,
          () -> sendAgain.accept(failureCount));
      return;
    }
    long startNanos = getNanos();
    Consumer<Exception> onFailure =
        exception -> {
          if (failureCount >= 4 && Integer.bitCount(failureCount) == 1) {
            LOGGER.warn("{} failed {} times: {}", description, failureCount + 1, "" + exception);
          }
          if (description.contains(specification.backup().prefix())) {
            failingBackupRequests.putIfAbsent(
                request,
                new TaskStore.FailingRequest(getNanos(), description + " fails: " + exception));
          }
          if (isPaced) {
            resources.writeLatency.recordFailure(startNanos, getNanos());
          }
          scheduleRetry(
              isPaced
                  ? computePacedBackoffNanos(failureCount, getNanos() - startNanos)
                  : MIN_BACKOFF_NANOS << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS),
              () -> sendAgain.accept(failureCount + 1));
        };
    Callback<T> callback =
        guardCallback(
            result -> {
              failingBackupRequests.remove(request);
              onResult.accept(result);
            },
            onFailure);
    // The permit also returns if the store has closed.
    request.accept(
        Callback.of(
            result -> {
              resources.pacedRetries.releasePermits(permitCount);
              callback.handleSuccess(result);
            },
            exception -> {
              resources.pacedRetries.releasePermits(permitCount);
              callback.handleFailure(exception);
            }));
  }

  /** The back-off after a timeout starts from the attempt's duration. */
  private long computePacedBackoffNanos(int failureCount, long attemptNanos) {
    long firstNanos = Math.max(MIN_BACKOFF_NANOS, 2 * attemptNanos);
    return Math.min(
        firstNanos << Math.min(failureCount, MAX_PACED_BACKOFF_DOUBLINGS),
        Math.max(MAX_BACKOFF_NANOS, getSpreadNanos() / PACED_RETRIES_PER_SPREAD));
  }

  private void scheduleRetry(long limitNanos, Runnable retry) {
    scheduleAction(
        getNanos() + environment.random().nextLong(limitNanos / 2, limitNanos),
        restorePermit.releaseUntilRetry(retry));
  }

  private <T> Callback<T> guardCallback(Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    return Callback.of(
        result -> runContinuation(() -> onSuccess.accept(result)),
        exception -> runContinuation(() -> onFailure.accept(exception)));
  }

  /** An exception is thrown from the next step, where it stops this task and not the event loop. */
  private void runContinuation(Runnable continuation) {
    if (isClosed || failure != null) {
      return;
    }
    try {
      continuation.run();
    } catch (RuntimeException exception) {
      recordFailure(exception);
    }
    if (!isClosed) {
      requestStep();
    }
  }

  private void recordFailure(Exception cause) {
    failure =
        cause instanceof RuntimeException unchecked
            ? unchecked
            : new IllegalStateException("store " + specification.prefix() + " failed", cause);
  }
}
