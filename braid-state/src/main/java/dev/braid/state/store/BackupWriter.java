package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.CheckpointId;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.TaskBackup;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore.StoredObject;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refreshes a task's backup (R15). A refresh fences the manifest, lists the backup prefix, copies
 * the missing objects, replaces the manifest, and deletes the listed objects that it does not
 * reference. See journal/backups.md and specs/backup.pml.
 */
final class BackupWriter implements TaskBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);

  /** Each periodic refresh verifies this many of the objects that the backup already has. */
  private static final int SCRUBBED_OBJECT_COUNT = 10;

  /** After an unreadable object, this leaves time to write its run again. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NO_REQUEST = -1;

  private final StoreContext context;
  private final BackupManifestRegister register;
  private final RunSet runSet;
  private final Compactor compactor;
  private final GarbageCollector collector;
  private final BackupSchedule schedule;
  private final String prefix;
  private final int epoch;

  /** Precedes all checkpoints if the store has started empty. */
  private final CheckpointId restoredId;

  private boolean hasSkippedCheckpoints;
  private boolean isAbandoning;
  private Optional<RestoredCheckpoint> checkpoint = Optional.empty();
  private @Nullable Manifest confirmed;

  /** The older of this epoch's two confirmed checkpoints. */
  private @Nullable Manifest retained;

  /** The lowest sequence that satisfies all requests. */
  private long requestedSequence = NO_REQUEST;

  /** Until the backup holds this sequence, each refresh verifies all objects. */
  private long verificationSequence = NO_REQUEST;

  private long capturedSequence;
  private @Nullable CheckpointId copiedId;
  private long retryNanos = Long.MIN_VALUE;
  private long scrubIndex;

  BackupWriter(
      StoreContext context,
      CheckpointLoader.Result loaded,
      RunSet runSet,
      Compactor compactor,
      GarbageCollector collector) {
    CheckpointLoader.Checkpoint restored = loaded.checkpoint();
    this.context = context;
    this.register = loaded.backup();
    this.runSet = runSet;
    this.compactor = compactor;
    this.collector = collector;
    this.schedule = new BackupSchedule(context, register.getManifest());
    this.prefix = context.specification.backup().prefix();
    this.epoch = context.specification.epoch();
    this.restoredId = restored == null ? new CheckpointId(0, 0) : restored.manifest().id();
    this.capturedSequence = restoredId.sequence();
    this.hasSkippedCheckpoints = restored != null && !restored.isNewest();
    this.scrubIndex = HashCommon.murmurHash3(epoch);
  }

  @Override
  public Optional<RestoredCheckpoint> getCheckpoint() {
    Manifest stored = register.getManifest().checkpoint();
    if (stored != null && (checkpoint.isEmpty() || !checkpoint.get().id().equals(stored.id()))) {
      checkpoint = Optional.of(new RestoredCheckpoint(stored.id(), stored.metadata(), false));
    }
    return checkpoint;
  }

  @Override
  public long requestBackup() {
    long sequence = retained == null ? 0 : retained.id().sequence();
    requestSequence(sequence);
    return sequence;
  }

  @Override
  public long requestFreshBackup() {
    requestSequence(capturedSequence + 1);
    return capturedSequence + 1;
  }

  @Override
  public long requestVerifiedBackup() {
    verificationSequence = requestFreshBackup();
    return verificationSequence;
  }

  @Override
  public boolean hasBackup(long sequence) {
    return isAtLeast(register.getManifest().checkpoint(), sequence);
  }

  @Override
  public boolean isCopying() {
    return copiedId != null && context.findFailingBackupRequest().isEmpty();
  }

  @Override
  public Optional<CheckpointId> findCopiedCheckpoint() {
    return Optional.ofNullable(copiedId);
  }

  @Override
  public long getAgeNanos() {
    return schedule.getAgeNanos();
  }

  @Override
  public void fenceManifest(Consumer<Boolean> onResult) {
    register.updateManifest(
        UnaryOperator.identity(),
        () -> onResult.accept(register.getManifest().permitsRestore(restoredId)));
  }

  @Override
  public boolean abandonSkippedCheckpoints() {
    if (hasSkippedCheckpoints && !isAbandoning) {
      isAbandoning = true;
      register.updateManifest(
          manifest ->
              manifest.withAbandonedRange(new BackupManifest.AbandonedRange(restoredId, epoch)),
          () -> hasSkippedCheckpoints = false);
    }
    return !hasSkippedCheckpoints;
  }

  /** Returns the checkpoint in the backup, which must exist. */
  Manifest getManifest() {
    return Objects.requireNonNull(register.getManifest().checkpoint());
  }

  void handleCapture() {
    capturedSequence++;
  }

  void handleConfirmation(Manifest manifest) {
    if (retained == null && confirmed != null) {
      // The refreshes that were due before all tasks had two checkpoints would start together.
      schedule.postponeRefresh();
    }
    retained = confirmed;
    // The metadata can take megabytes, so a refresh reads it from its copy.
    confirmed = manifest.withMetadata(new byte[0]);
  }

  boolean isCheckpointNeeded() {
    return requestedSequence != NO_REQUEST && !isAtLeast(retained, requestedSequence);
  }

  /** Starts a refresh if one is due, and returns the time of the next call. */
  long step(long nowNanos) {
    if (copiedId != null) {
      return Clock.NEVER;
    }
    if (nowNanos < retryNanos) {
      return retryNanos;
    }
    if (context.isObjectStoreSlow()) {
      schedule.postponeRefresh();
    }
    boolean isPeriodic = nowNanos >= schedule.getDueNanos() && context.getPendingBytes() == 0;
    if (isPeriodic && nowNanos >= schedule.getOverdueNanos()) {
      requestBackup();
    }
    boolean isRequested = requestedSequence != NO_REQUEST && !hasBackup(requestedSequence);
    if ((isPeriodic || isRequested) && retained != null && !isCheckpointNeeded()) {
      new Refresh(retained, isPeriodic).start();
    }
    long nextNanos =
        nowNanos < schedule.getDueNanos() ? schedule.getDueNanos() : schedule.getOverdueNanos();
    return nowNanos < nextNanos ? nextNanos : Clock.NEVER;
  }

  private void requestSequence(long sequence) {
    if (sequence > requestedSequence) {
      requestedSequence = sequence;
      context.requestStep();
    }
  }

  private boolean isAtLeast(@Nullable Manifest manifest, long sequence) {
    return manifest != null
        && manifest.id().epoch() == epoch
        && manifest.id().sequence() >= sequence;
  }

  private final class Refresh {
    private final Manifest source;
    private final boolean isPeriodic;
    private final long startNanos = context.getNanos();
    private final long startMillis = context.getWallMillis();

    Refresh(Manifest source, boolean isPeriodic) {
      this.source = source;
      this.isPeriodic = isPeriodic;
    }

    void start() {
      copiedId = source.id();
      collector.pinObjects(source.collectObjects());
      register.verifyManifest(() -> context.listObjects(prefix, this::copyObjects));
    }

    /** A listed object that the manifest does not reference has never been verified. */
    private void copyObjects(ObjectListing listing) {
      Manifest previous = register.getManifest().checkpoint();
      Set<ObjectName> verifiedObjects = previous == null ? Set.of() : previous.collectObjects();
      boolean verifiesAll = verificationSequence != NO_REQUEST && !hasBackup(verificationSequence);
      List<CheckpointPart> parts = new ArrayList<>();
      List<CheckpointPart> keptParts = new ArrayList<>();
      for (CheckpointPart part : CheckpointPart.listParts(source)) {
        boolean isKept =
            !verifiesAll && verifiedObjects.contains(part.name()) && part.isListedIn(listing);
        (isKept ? keptParts : parts).add(part);
      }
      int scrubCount = isPeriodic ? Math.min(SCRUBBED_OBJECT_COUNT, keptParts.size()) : 0;
      for (int count = 0; count < scrubCount; count++) {
        parts.add(keptParts.get(Math.floorMod(scrubIndex++, keptParts.size())));
      }
      new CheckpointCopy(
              context,
              context.specification.prefix(),
              prefix,
              listing,
              unreadableObjects -> {
                if (unreadableObjects.isEmpty()) {
                  readMetadata(listing);
                } else {
                  rewriteRuns(unreadableObjects);
                }
              })
          .startBackup(parts);
    }

    private void readMetadata(ObjectListing listing) {
      ObjectName name = ObjectName.ofCheckpoint(source.id());
      UnaryOperator<byte[]> summarize = context.specification.backup().summarizeMetadata();
      context.getObject(
          prefix + name,
          stored -> {
            byte[] content = stored.map(StoredObject::content).orElse(new byte[0]);
            context.decodeInBackground(
                () -> summarize.apply(CheckpointObject.decodeManifest(name, content).metadata()),
                metadata -> storeManifest(source.withMetadata(metadata), listing),
                corruption -> rewriteRuns(List.of(name)));
          });
    }

    private void storeManifest(Manifest copied, ObjectListing listing) {
      register.updateManifest(
          previous -> new BackupManifest(epoch, startMillis, List.of(), copied),
          () -> {
            schedule.recordRefresh(startNanos, isPeriodic);
            deleteUnreferencedObjects(listing);
            finish();
          });
    }

    /**
     * The listing precedes this epoch's last write of the manifest, and so every copy of a later
     * epoch. No later backup needs an object that it has and {@link #source} has dropped.
     */
    private void deleteUnreferencedObjects(ObjectListing listing) {
      Set<ObjectName> referenced = source.collectObjects();
      deleteNextObject(
          listing.sizes().keySet().stream()
              .filter(
                  name ->
                      !referenced.contains(name)
                          && name.getCheckpointId().compareTo(source.id()) <= 0)
              .toList()
              .iterator());
    }

    private void deleteNextObject(Iterator<ObjectName> names) {
      if (names.hasNext()) {
        context.deleteObject(prefix + names.next(), () -> deleteNextObject(names));
      }
    }

    /** The previous backup stays until a checkpoint without {@code unreadableObjects} is copied. */
    private void rewriteRuns(List<ObjectName> unreadableObjects) {
      LOGGER.warn(
          "the backup {} waits for a new checkpoint, because {} is corrupt or missing",
          prefix,
          context.getStoredName(unreadableObjects.get(0)));
      runSet.getRuns().stream()
          .filter(
              run ->
                  run.listDescriptors().stream()
                      .anyMatch(segment -> unreadableObjects.contains(segment.getObject())))
          .forEach(compactor::rewriteRun);
      retryNanos = context.getNanos() + RETRY_DELAY_NANOS;
      requestFreshBackup();
      finish();
    }

    private void finish() {
      copiedId = null;
      collector.pinObjects(Set.of());
    }
  }
}
