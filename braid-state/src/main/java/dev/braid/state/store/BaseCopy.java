package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.CheckpointId;
import dev.braid.state.ParentStore;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStateCopy;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SortedRunWriter;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the newest readable checkpoint or backup of another store this store's <em>base</em>: first
 * its backup, and then its only checkpoint. A client may upload that backup instead. Both copies
 * are physical and verified.
 *
 * <p>Several epochs may copy at once. They write equal contents under equal names, and the one that
 * creates the backup manifest decides the base. So none has to be fenced, and a successor continues
 * the work.
 *
 * <p>The base of a child may reference objects of its parent (R16). Their copies go to the prefixes
 * of the new job's parent, which the siblings share.
 */
final class BaseCopy implements TaskStateCopy {

  private static final Logger LOGGER = LoggerFactory.getLogger(BaseCopy.class);

  private static final long MIN_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_POLL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final StoreContext context;
  private final @Nullable StoreSpecification original;

  /** Null if a client uploads the base. */
  private final @Nullable MetadataConverter converter;

  private final String backupPrefix;
  private long pollDelayNanos = MIN_POLL_DELAY_NANOS;

  /** A checkpoint object with the metadata and the state name of the new store. */
  private record Base(Manifest manifest, byte[] content) {}

  /** Without {@code original}, the base is empty. */
  static BaseCopy copyOriginal(
      StoreContext context, @Nullable StoreSpecification original, MetadataConverter converter) {
    return new BaseCopy(context, original, converter);
  }

  static BaseCopy copyUpload(StoreContext context) {
    return new BaseCopy(context, null, null);
  }

  private BaseCopy(
      StoreContext context,
      @Nullable StoreSpecification original,
      @Nullable MetadataConverter converter) {
    this.context = context;
    this.original = original;
    this.converter = converter;
    this.backupPrefix = context.specification.backup().prefix();
    readOwnManifest();
  }

  @Override
  public long step(long nowNanos) {
    context.runDueActions(nowNanos);
    long downloadDeadline =
        context.downloads.startDownloads(nowNanos, /* isReaderWaiting= */ false);
    return Math.min(downloadDeadline, context.getNextDeadline());
  }

  @Override
  public void close() {
    context.close();
  }

  private void readOwnManifest() {
    readOwnManifest(this::handleMissingBase);
  }

  private void readOwnManifest(Runnable onMissing) {
    readObject(
        List.of(backupPrefix + BackupManifest.OBJECT_NAME),
        BackupManifest::decode,
        manifest -> {
          if (manifest.isEmpty()) {
            onMissing.run();
          } else if (manifest.get().writerEpoch() == 0) {
            copyToStoragePrefix(Objects.requireNonNull(manifest.get().checkpoint()));
          }
        });
  }

  private void handleMissingBase() {
    if (converter == null) {
      context.scheduleAction(context.getNanos() + pollDelayNanos, this::readOwnManifest);
      pollDelayNanos = Math.min(MAX_POLL_DELAY_NANOS, pollDelayNanos + pollDelayNanos / 4);
    } else if (original == null) {
      context.runInBackground(this::createEmptyBase, this::storeBackup);
    } else {
      listCandidates();
    }
  }

  private StoreSpecification getOriginal() {
    return Objects.requireNonNull(original);
  }

  private byte[] convertMetadata(byte @Nullable [] metadata, boolean isFromParent) {
    return Objects.requireNonNull(converter).convertMetadata(metadata, isFromParent);
  }

  /** The backup's checkpoint object counts without its manifest too, which may be damaged. */
  private void listCandidates() {
    context.listObjects(
        getOriginal().prefix(),
        checkpoints ->
            context.listObjects(
                getOriginal().backup().prefix(),
                backups ->
                    readObject(
                        List.of(getOriginal().backup().prefix() + BackupManifest.OBJECT_NAME),
                        BackupManifest::decode,
                        manifest ->
                            tryNextCandidate(
                                Stream.concat(
                                        checkpoints.listCheckpoints().stream(),
                                        backups.listCheckpoints().stream())
                                    .filter(
                                        name ->
                                            !manifest
                                                .orElse(BackupManifest.EMPTY)
                                                .isAbandoned(name.getCheckpointId()))
                                    .distinct()
                                    .sorted(Comparator.reverseOrder())
                                    .iterator()))));
  }

  private void tryNextCandidate(Iterator<ObjectName> candidates) {
    if (!candidates.hasNext()) {
      context.runInBackground(this::createEmptyBase, this::storeBackup);
      return;
    }
    ObjectName name = candidates.next();
    Runnable onUnreadable =
        () -> {
          LOGGER.warn(
              "checkpoint {}{} is unreadable, so {} starts from an older state",
              getOriginal().prefix(),
              name,
              context.specification.stateName());
          tryNextCandidate(candidates);
        };
    readObject(
        listOriginalPrefixes().stream().map(prefix -> prefix + name).toList(),
        content -> convertCheckpoint(name, content),
        result ->
            result.ifPresentOrElse(
                base ->
                    copyParts(
                        listOriginalPrefixes(),
                        backupPrefix,
                        listParts(base.manifest(), false),
                        () -> storeBackup(base),
                        onUnreadable),
                onUnreadable));
  }

  private List<String> listOriginalPrefixes() {
    return List.of(getOriginal().prefix(), getOriginal().backup().prefix());
  }

  private Base convertCheckpoint(ObjectName name, byte[] content) {
    Manifest stored = CheckpointObject.decodeManifest(name, content);
    String expectedName = getOriginal().getStateName(name.epoch());
    if (stored.stateName() != null && !stored.stateName().equals(expectedName)) {
      throw new FormatException(
          "it belongs to %s, not to %s".formatted(stored.stateName(), expectedName));
    }
    Manifest manifest =
        stored
            .withMetadata(
                convertMetadata(stored.metadata(), getOriginal().isInherited(name.epoch())))
            .withStateName(context.specification.stateName());
    return createBase(manifest, CheckpointObject.replaceManifest(content, manifest));
  }

  private Base createEmptyBase() {
    byte[] content =
        SortedRunWriter.encodeEmptyCheckpoint(
            context.specification, convertMetadata(null, /* isFromParent= */ false));
    return createBase(
        CheckpointObject.decodeManifest(ObjectName.ofCheckpoint(SortedRunWriter.BASE_ID), content),
        content);
  }

  /**
   * Siblings have different metadata, so a checkpoint with an inherited id gets a checkpoint object
   * of the child's first epoch, which references the same sections.
   */
  private Base createBase(Manifest manifest, byte[] content) {
    ParentStore parent = context.specification.parent();
    if (parent == null || !context.specification.isInherited(manifest.id().epoch())) {
      return new Base(manifest, content);
    }
    CheckpointId id = new CheckpointId(parent.firstChildEpoch(), manifest.id().sequence());
    Manifest own =
        new Manifest(
            id,
            manifest.lazyWidth(),
            manifest.residentWidth(),
            manifest.runs(),
            manifest.residentSections(),
            manifest.metadata(),
            manifest.stateName());
    return new Base(own, new CheckpointObject(id).encodeObject(own));
  }

  /**
   * The original may be deleted once the manifest exists. So {@code base} equals that of the other
   * epochs only if the manifest is still missing after all reads of the original.
   */
  private void storeBackup(Base base) {
    readOwnManifest(() -> putBackup(base));
  }

  private void putBackup(Base base) {
    byte[] manifest =
        new BackupManifest(0, context.getWallMillis(), List.of(), base.manifest()).encode();
    context.putObject(
        backupPrefix + ObjectName.ofCheckpoint(base.manifest().id()),
        base.content(),
        () ->
            context.compareAndSwap(
                backupPrefix + BackupManifest.OBJECT_NAME,
                null,
                manifest,
                tag -> readOwnManifest()));
  }

  /**
   * The checkpoint object comes last, because it tells the coordinators that the copy is complete.
   */
  private void copyToStoragePrefix(Manifest base) {
    List<String> sources = List.of(backupPrefix);
    String prefix = context.specification.prefix();
    Runnable onUnreadable =
        () -> {
          throw new PermanentFailureException(
              "the copy under %s was damaged; delete the job, and submit it again"
                  .formatted(backupPrefix));
        };
    copyParts(
        sources,
        prefix,
        listParts(base, false),
        () -> copyParts(sources, prefix, listParts(base, true), () -> {}, onUnreadable),
        onUnreadable);
  }

  private static List<CheckpointPart> listParts(Manifest checkpoint, boolean hasManifest) {
    return CheckpointPart.listParts(checkpoint).stream()
        .filter(part -> part.hasManifest() == hasManifest)
        .toList();
  }

  /** Takes each of {@code parts} from the first of {@code sourcePrefixes} that has it intact. */
  private void copyParts(
      List<String> sourcePrefixes,
      String targetPrefix,
      List<CheckpointPart> parts,
      Runnable onCopied,
      Runnable onUnreadable) {
    if (parts.isEmpty()) {
      onCopied.run();
    } else if (sourcePrefixes.isEmpty()) {
      onUnreadable.run();
    } else {
      Consumer<List<ObjectName>> copyRemainingParts =
          names ->
              copyParts(
                  sourcePrefixes.subList(1, sourcePrefixes.size()),
                  targetPrefix,
                  parts.stream().filter(part -> names.contains(part.name())).toList(),
                  onCopied,
                  onUnreadable);
      context.listObjects(
          targetPrefix,
          listing ->
              new CheckpointCopy(
                      context, sourcePrefixes.get(0), targetPrefix, listing, copyRemainingParts)
                  .startRestore(parts));
    }
  }

  /** Decodes the first of {@code names} that exists and is intact. */
  private <T> void readObject(
      List<String> names, Function<byte[], T> decoder, Consumer<Optional<T>> onResult) {
    readObject(names, decoder, onResult, 1);
  }

  private <T> void readObject(
      List<String> names,
      Function<byte[], T> decoder,
      Consumer<Optional<T>> onResult,
      int attempt) {
    if (names.isEmpty()) {
      onResult.accept(Optional.empty());
      return;
    }
    Runnable readNextName = () -> readObject(names.subList(1, names.size()), decoder, onResult);
    Runnable onCorrupt =
        attempt < SegmentReader.MAX_READ_ATTEMPTS
            ? () -> readObject(names, decoder, onResult, attempt + 1)
            : readNextName;
    context.getObject(
        names.get(0),
        stored ->
            stored.ifPresentOrElse(
                object ->
                    context.decodeInBackground(
                        () -> Optional.of(decoder.apply(object.content())),
                        onResult,
                        corruption -> onCorrupt.run()),
                readNextName));
  }
}
