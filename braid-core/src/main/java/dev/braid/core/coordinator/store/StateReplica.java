package dev.braid.core.coordinator.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.lease.SendTime;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.StoredObject;
import dev.braid.state.store.HedgedRequest;
import dev.braid.state.store.Permits;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's copy of the stored state. It only ever holds a version that has been stored, and
 * runs at most one read and one compare-and-swap at a time. Each is a {@link HedgedRequest}, since
 * recoveries wait for them.
 */
public final class StateReplica {
  private static final Logger LOG = LoggerFactory.getLogger(StateReplica.class);

  /** Attempts contend for the object's lock in some stores, so more of them would collapse it. */
  private static final int MAX_HEDGES_PER_REQUEST = 1;

  private record Timer(long deadlineNanos, Runnable action) {}

  public interface Listener {
    /** Called for each step to a newer version, whoever wrote it. */
    void handleStateChange(ClusterState previous, ClusterState current, StateChange change);

    /** Called after this replica's own write has succeeded and has been applied. */
    void handleOwnWrite(StateChange change, String tag);

    void handleRequestEnd();

    void handleFatalError(String message);
  }

  private final ObjectStore store;
  private final Clock clock;
  private final ControlSettings settings;
  private final Listener listener;
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNanos));
  private final AttemptTimeout readTimeout = new AttemptTimeout();
  private final AttemptTimeout writeTimeout = new AttemptTimeout();
  private ClusterState state = ClusterState.EMPTY;
  private ChangeHistory history = ChangeHistory.EMPTY;
  private @Nullable String tag;

  /** The version that was copied from the peers before the first read, or 0. */
  private long copiedVersion;

  private @Nullable RecordedVersion recordedVersion;

  /** The newest state version that was read in the format of an earlier release, or -1. */
  private long earlierReleaseVersion = -1;

  // Reads are numbered from 1, so that a caller can wait for one that starts after its request.
  private long startedRead;
  private long requestedRead = 1;
  private long succeededRead;

  /** The read that must succeed before the next write, because the tag may be outdated. */
  private long readBeforeWrite = 1;

  private long readStartNanos = Clock.NEVER;
  private @Nullable SendTime readStartTime;
  private @Nullable SendTime succeededReadStartTime;
  private long writeStartNanos = Clock.NEVER;
  private long writeBaseVersion;
  private long writeTimeoutNanos;
  private boolean hasLastWriteFailed;
  private long nextPollNanos;
  private long nextWriteNanos;

  /** The highest version that a worker has recently reported. */
  private long workerVersion;

  private long workerVersionExpiryNanos = Long.MIN_VALUE;

  public StateReplica(ObjectStore store, Clock clock, ControlSettings settings, Listener listener) {
    this.store = store;
    this.clock = clock;
    this.settings = settings;
    this.listener = listener;
  }

  public ClusterState getState() {
    return state;
  }

  public boolean isStateFromEarlierRelease() {
    return state.getVersion() == earlierReleaseVersion;
  }

  /** Returns the changes after {@code knownVersion}, or none if they are no longer kept. */
  List<StateChange> listChangesAfter(long knownVersion) {
    return history.listChangesAfter(knownVersion);
  }

  /** Asks for a read that starts after this call, and returns its number. */
  public long requestRead() {
    requestedRead = startedRead + 1;
    return requestedRead;
  }

  /** Returns whether the read with this number, or a later one, has succeeded. */
  public boolean hasRead(long readNumber) {
    return succeededRead >= readNumber;
  }

  /** Returns a time before which every stored version is part of this copy, or null. */
  public @Nullable SendTime getSucceededReadStartTime() {
    return succeededReadStartTime;
  }

  /** Returns whether the last read has succeeded and no request is overdue. */
  public boolean isStoreReachable() {
    return clock.getNanos() < computeReachableUntilNanos();
  }

  /** Returns from when the store counts as unreachable, unless a request starts or ends before. */
  public long computeReachableUntilNanos() {
    long lastEndedRead = readStartNanos == Clock.NEVER ? startedRead : startedRead - 1;
    long oldestStartNanos = Math.min(readStartNanos, writeStartNanos);
    if (!hasRead(Math.max(1, lastEndedRead))) {
      return Long.MIN_VALUE;
    }
    return oldestStartNanos == Clock.NEVER
        ? Clock.NEVER
        : oldestStartNanos + settings.getStorePollIntervalNanos();
  }

  /** Returns whether a write is pending that outlasts a backup's delay, but is not overdue yet. */
  public boolean isWritingSlowly() {
    if (writeStartNanos == Clock.NEVER) {
      return false;
    }
    long ageNanos = clock.getNanos() - writeStartNanos;
    boolean isSlow =
        writeTimeoutNanos > HedgedRequest.HEDGE_DELAY_NANOS
            || (!hasLastWriteFailed && ageNanos >= HedgedRequest.HEDGE_DELAY_NANOS / 2);
    return isSlow && ageNanos < Math.max(writeTimeoutNanos, settings.getStorePollIntervalNanos());
  }

  public long computeReadTimeoutNanos() {
    return readTimeout.computeNanos(clock.getNanos());
  }

  public boolean canWrite() {
    return writeStartNanos == Clock.NEVER
        && hasRead(readBeforeWrite)
        && clock.getNanos() >= nextWriteNanos
        && !isBehindWorker();
  }

  /** If the store has lost a version that a worker knows, a write would issue its epochs again. */
  public void recordWorkerVersion(long version) {
    if (version >= workerVersion || !isBehindWorker()) {
      workerVersion = version;
      workerVersionExpiryNanos = clock.getNanos() + settings.leaseNanos();
    }
  }

  private boolean isBehindWorker() {
    return workerVersion > state.getVersion() && clock.getNanos() < workerVersionExpiryNanos;
  }

  /** Takes the peers' state, which does not change and is not written until a read succeeds. */
  public void adoptCopy(StateChange snapshot) {
    LOG.info(
        "Copied version {} of {} from the other coordinators",
        snapshot.version(),
        StoredState.OBJECT_NAME);
    copiedVersion = snapshot.version();
    applyChange(snapshot);
  }

  /** Makes it fatal if the store has an earlier version of that cluster's state. */
  public void requireVersion(RecordedVersion recorded) {
    recordedVersion = recorded;
  }

  public boolean hasReadStore() {
    return succeededRead > 0;
  }

  /** Applies a change that another coordinator has stored. */
  public void handlePeerChange(StateChange change, String newTag) {
    if (hasReadStore() && state.canApply(change)) {
      tag = newTag;
      applyChange(change);
    } else if (change.version() > state.getVersion()) {
      requestRead();
    }
  }

  /** Starts a read if one was requested or the poll is due. A poll fetches only the header. */
  public void maybeStartRead() {
    long now = clock.getNanos();
    if (readStartNanos != Clock.NEVER || (requestedRead <= startedRead && now < nextPollNanos)) {
      return;
    }
    startedRead++;
    readStartNanos = now;
    readStartTime = SendTime.readClock(clock);
    nextPollNanos = now + settings.getStorePollIntervalNanos();
    if (!hasRead(readBeforeWrite)) {
      readObject();
      return;
    }
    this.<Optional<byte[]>>sendRead(
        reply -> store.getRange(StoredState.OBJECT_NAME, 0, StoredState.HEADER_BYTES, reply),
        Callback.of(this::handleHeader, failure -> failRead(failure.toString())));
  }

  /** Repeats the requests that have failed or are slow, and returns the time of the next call. */
  public long sendDueAttempts() {
    while (!timers.isEmpty() && timers.element().deadlineNanos() <= clock.getNanos()) {
      timers.remove().action().run();
    }
    return timers.isEmpty() ? Clock.NEVER : timers.element().deadlineNanos();
  }

  /** Tries to store {@code change}, which is based on the current version. */
  public void writeChange(StateChange change) {
    StoredState stored =
        new StoredState(
            state.applyChange(change).createSnapshot(), history.appendChange(change).changes());
    writeStartNanos = clock.getNanos();
    writeBaseVersion = change.baseVersion();
    writeTimeoutNanos = writeTimeout.computeNanos(writeStartNanos);
    long startNanos = writeStartNanos;
    String expectedTag = tag;
    byte[] content = stored.encodeObject();
    this.<Optional<String>>createRequest(
            reply ->
                store.compareAndSwap(
                    StoredState.OBJECT_NAME,
                    expectedTag,
                    content,
                    Callback.of(
                        newTag -> {
                          newTag.ifPresent(storedTag -> handleStoredChange(change, storedTag));
                          reply.handleSuccess(newTag);
                        },
                        failure -> {
                          maybeLogSlowFailure(change, startNanos, failure);
                          reply.handleFailure(failure);
                        })),
            Callback.of(newTag -> handleWriteEnd(change), this::handleWriteFailure))
        .sendRequest(writeTimeoutNanos);
  }

  private <T> void sendRead(Consumer<Callback<T>> sender, Callback<T> callback) {
    createRequest(sender, callback).sendRequest(computeReadTimeoutNanos());
  }

  private <T> HedgedRequest<T> createRequest(Consumer<Callback<T>> sender, Callback<T> callback) {
    HedgedRequest.Timer timer =
        (deadlineNanos, action) -> timers.add(new Timer(deadlineNanos, action));
    return new HedgedRequest<>(clock, timer, new Permits(MAX_HEDGES_PER_REQUEST), sender, callback);
  }

  /** The attempt that has stored {@code change} can end after a later one that it has excluded. */
  private void handleStoredChange(StateChange change, String newTag) {
    if (state.canApply(change)) {
      tag = newTag;
      applyChange(change);
    }
    listener.handleOwnWrite(change, newTag);
  }

  private void handleWriteEnd(StateChange change) {
    hasLastWriteFailed = false;
    writeStartNanos = Clock.NEVER;
    if (state.getVersion() == change.baseVersion()) {
      readBeforeWrite = requestRead();
    }
    listener.handleRequestEnd();
  }

  /** The attempts of one write can time out for over a minute before the write itself fails. */
  private void maybeLogSlowFailure(StateChange change, long startNanos, Exception failure) {
    long ageNanos = clock.getNanos() - startNanos;
    if (state.canApply(change) && ageNanos >= settings.getStorePollIntervalNanos()) {
      LOG.warn(
          "Version {} of {} is not stored after {} ms: {}",
          change.version(),
          StoredState.OBJECT_NAME,
          TimeUnit.NANOSECONDS.toMillis(ageNanos),
          failure.toString());
    }
  }

  /** The write may still take effect. A later read finds it, or a later write excludes it. */
  private void handleWriteFailure(Exception failure) {
    LOG.warn("Cannot write {}: {}", StoredState.OBJECT_NAME, failure.toString());
    hasLastWriteFailed = true;
    if (clock.getNanos() - writeStartNanos >= settings.getStorePollIntervalNanos()) {
      recordWriteDuration();
    }
    writeStartNanos = Clock.NEVER;
    nextWriteNanos = clock.getNanos() + settings.heartbeatIntervalNanos();
    readBeforeWrite = requestRead();
    listener.handleRequestEnd();
  }

  private void handleHeader(Optional<byte[]> header) {
    if (header.isPresent() && StoredState.hasStateVersion(header.get(), state.getVersion())) {
      completeRead();
    } else {
      readObject();
    }
  }

  private void readObject() {
    long minimumVersion = state.getVersion();
    this.<Optional<StoredObject>>sendRead(
        reply -> store.get(StoredState.OBJECT_NAME, reply),
        Callback.of(
            object -> handleObject(object, Math.max(minimumVersion, copiedVersion)),
            failure -> failRead(failure.toString())));
  }

  private void handleObject(Optional<StoredObject> object, long minimumVersion) {
    if (object.isEmpty()) {
      if (minimumVersion == 0) {
        completeRead();
      } else {
        // Some servers ignore the condition of a write if the object is absent.
        readBeforeWrite = startedRead + 1;
        failRead("it was deleted");
      }
      return;
    }
    StoredState stored;
    try {
      stored = StoredState.decodeObject(object.get().content());
    } catch (FormatException failure) {
      if (succeededRead == 0) {
        listener.handleFatalError("cannot load the cluster's state: " + failure.getMessage());
      }
      failRead(failure.toString());
      return;
    }
    StateChange snapshot = stored.snapshot();
    if (minimumVersion > 0 && snapshot.header().clusterId() != state.getClusterId()) {
      failRead("it belongs to another cluster");
    } else if (snapshot.version() < minimumVersion) {
      failRead("it went back from version " + minimumVersion + " to " + snapshot.version());
    } else if (recordedVersion != null
        && snapshot.header().clusterId() == recordedVersion.clusterId()
        && snapshot.version() < recordedVersion.version()) {
      listener.handleFatalError(recordedVersion.describeLoss(snapshot.version()));
      failRead("it precedes version " + recordedVersion.version());
    } else {
      if (StoredState.hasEarlierFormat(object.get().content())) {
        earlierReleaseVersion = snapshot.version();
      }
      adoptStoredState(stored, object.get().tag());
      completeRead();
    }
  }

  private void adoptStoredState(StoredState stored, String storedTag) {
    if (stored.snapshot().version() < state.getVersion()) {
      return;
    }
    tag = storedTag;
    ChangeHistory storedHistory = new ChangeHistory(stored.recentChanges());
    storedHistory.listChangesAfter(state.getVersion()).forEach(this::applyChange);
    if (state.canApply(stored.snapshot())) {
      applyChange(stored.snapshot());
      history = storedHistory;
    }
  }

  private void applyChange(StateChange change) {
    recordWriteDuration();
    ClusterState previous = state;
    state = previous.applyChange(change);
    history = history.appendChange(change);
    listener.handleStateChange(previous, state, change);
  }

  /**
   * A write is timed until any coordinator stores the next version. So one that alone is slow or
   * cut off keeps a short timeout.
   */
  private void recordWriteDuration() {
    if (writeStartNanos != Clock.NEVER && state.getVersion() == writeBaseVersion) {
      writeTimeout.recordDuration(clock.getNanos() - writeStartNanos, clock.getNanos());
    }
  }

  private void completeRead() {
    readTimeout.recordDuration(clock.getNanos() - readStartNanos, clock.getNanos());
    if (succeededRead < startedRead - 1) {
      LOG.info("{} is readable again", StoredState.OBJECT_NAME);
    }
    readStartNanos = Clock.NEVER;
    succeededRead = startedRead;
    succeededReadStartTime = readStartTime;
    listener.handleRequestEnd();
  }

  private void failRead(String cause) {
    if (succeededRead == startedRead - 1) {
      LOG.warn("Cannot read {}: {}", StoredState.OBJECT_NAME, cause);
    }
    readStartNanos = Clock.NEVER;
    nextPollNanos = Math.min(nextPollNanos, clock.getNanos() + settings.heartbeatIntervalNanos());
    listener.handleRequestEnd();
  }
}
