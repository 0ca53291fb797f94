package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.BackupSpecification;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.Section;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.table.RowExtension;
import dev.braid.state.table.RowMerger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the newest readable checkpoint of a task, and loads its manifest and resident table. If
 * none is readable, it copies the objects of the backup to the task's prefix and searches again
 * (R15).
 */
final class CheckpointLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointLoader.class);
  private static final int MAX_REPORTED_PROBLEMS = 8;

  private final StoreContext context;
  private final ObjectListing listing;
  private final BackupManifestRegister backup;

  /** Why no checkpoint was readable before the backup's objects were copied, or null until then. */
  private final @Nullable String damage;

  private final List<ObjectName> candidates;
  private final Consumer<Result> onLoaded;
  private final List<String> problems = new ArrayList<>();

  /** Ends the reservation for the candidate's checkpoint object. */
  private Runnable releaseBuffer = () -> {};

  /** A manifest, and the content of the checkpoint object that holds it. */
  record Checkpoint(Manifest manifest, byte[] content, boolean isNewest) {
    byte[] copyRange(int offset, int length) {
      return Arrays.copyOfRange(content, offset, offset + length);
    }

    boolean containsSection(Section section) {
      return section.object().equals(ObjectName.ofCheckpoint(manifest.id()));
    }
  }

  /** The outcome of opening. {@code checkpoint} is null for a task that starts empty. */
  record Result(
      ObjectListing listing,
      @Nullable Checkpoint checkpoint,
      ResidentRows resident,
      BackupManifestRegister backup,
      @Nullable String damage) {}

  private CheckpointLoader(
      StoreContext context,
      ObjectListing listing,
      BackupManifestRegister backup,
      @Nullable String damage,
      Consumer<Result> onLoaded) {
    this.context = context;
    this.listing = listing;
    this.backup = backup;
    this.damage = damage;
    this.candidates =
        listing.listCheckpoints().stream()
            .filter(name -> backup.getManifest().permitsRestore(name.getCheckpointId()))
            .toList();
    this.onLoaded = onLoaded;
  }

  static void loadCheckpoint(StoreContext context, Consumer<Result> onLoaded) {
    startSearch(context, null, onLoaded);
  }

  /** Ignores the backup, so the result is only good for filling the disk cache. */
  static void loadCheckpoint(
      StoreContext context, ObjectListing listing, Consumer<Result> onLoaded) {
    new CheckpointLoader(context, listing, new BackupManifestRegister(context), null, onLoaded)
        .startLoading();
  }

  /** Lists the task's prefix and reads the backup manifest concurrently. */
  private static void startSearch(
      StoreContext context, @Nullable String damage, Consumer<Result> onLoaded) {
    BackupManifestRegister backup = new BackupManifestRegister(context);
    List<ObjectListing> listings = new ArrayList<>(1);
    int[] pendingCount = {2};
    Runnable onReply =
        () -> {
          if (--pendingCount[0] == 0) {
            new CheckpointLoader(context, listings.get(0), backup, damage, onLoaded).startLoading();
          }
        };
    context.listObjects(
        listing -> {
          listings.add(listing);
          onReply.run();
        });
    backup.readManifest(onReply);
  }

  private void startLoading() {
    if (!candidates.isEmpty()) {
      loadCandidate(1);
      return;
    }
    // Only the first checkpoint's segments can be stored before any checkpoint object.
    Optional<ObjectName> orphan =
        listing.sizes().keySet().stream().filter(name -> name.sequence() > 1).findFirst();
    Manifest copied = backup.getManifest().checkpoint();
    if (copied != null) {
      rejectCandidate(ObjectName.ofCheckpoint(copied.id()) + " and all later ones are missing");
    } else if (backup.getDamage() != null) {
      rejectCandidate("none exists");
    } else if (orphan.isPresent()) {
      rejectCandidate(orphan.get() + " exists, but the checkpoint object before it does not");
    } else {
      loadEmptyState(null);
    }
  }

  private void loadEmptyState(@Nullable String cause) {
    onLoaded.accept(
        new Result(listing, null, new ResidentRows(context.specification), backup, cause));
  }

  private ObjectName getCandidate() {
    return candidates.get(problems.size());
  }

  private void loadCandidate(int attempt) {
    context.restorePermit.admitLoad(
        listing.sizes().getOrDefault(getCandidate(), 0L), () -> readCandidate(attempt));
  }

  private void readCandidate(int attempt) {
    releaseBuffer.run();
    long sizeBytes = listing.sizes().getOrDefault(getCandidate(), 0L);
    if (context.restorePermit.isNeededFor(sizeBytes)) {
      requestCandidate(attempt);
      return;
    }
    context.checkpointLoads.reserveBytes(
        sizeBytes,
        releaseBytes -> {
          releaseBuffer = releaseBytes;
          requestCandidate(attempt);
        });
  }

  private void requestCandidate(int attempt) {
    ObjectName name = getCandidate();
    Manifest copied = backup.getManifest().checkpoint();
    // A checkpoint is copied only after the next one is confirmed.
    boolean isNewest =
        problems.isEmpty()
            && damage == null
            && (copied == null || !copied.id().equals(name.getCheckpointId()));
    context.getLoadedObject(
        context.getFullName(name),
        listing.sizes().getOrDefault(name, 0L),
        stored -> {
          if (stored.isEmpty()) {
            rejectCandidate(name + " does not exist");
            return;
          }
          byte[] content = stored.get().content();
          context.addRestoredBytes(content.length);
          context.decodeInBackground(
              () -> CheckpointObject.decodeManifest(name, content),
              manifest -> checkReferences(new Checkpoint(manifest, content, isNewest), attempt),
              corruption -> handleCorruption(name, corruption, attempt));
        });
  }

  private void checkReferences(Checkpoint checkpoint, int attempt) {
    String stateName = checkpoint.manifest().stateName();
    String expectedName = context.specification.getStateName(getCandidate().epoch());
    if (stateName != null && !stateName.equals(expectedName)) {
      rejectCandidate(
          "%s belongs to %s, not to %s".formatted(getCandidate(), stateName, expectedName));
      return;
    }
    // Every checkpoint from the backup on has a name.
    if (stateName == null
        && (context.specification.requiresStateName()
            || backup.getManifest().checkpoint() != null)) {
      rejectCandidate(
          getCandidate()
              + " is from a release before 0.4.0, which cannot have written it for this task");
      return;
    }
    RowMerger layout = context.specification.merger();
    int lazyWidth = checkpoint.manifest().lazyWidth();
    RowExtension extension = layout.getExtension();
    int minWidth = layout.getOriginalWidth() - (extension == null ? 0 : extension.countWords());
    if (lazyWidth < minWidth || lazyWidth > layout.getWidth()) {
      checkWidth("lazy", lazyWidth, layout.getWidth());
    }
    checkWidth(
        "resident", checkpoint.manifest().residentWidth(), context.specification.residentWidth());
    for (Section section : checkpoint.manifest().listSections()) {
      if (!listing.containsSection(section)) {
        rejectReference(section, "is missing or truncated");
        return;
      }
    }
    verifySuspectSegments(checkpoint, attempt);
  }

  /**
   * Reads the segments again that this worker found corrupt, since a backup may have replaced them.
   */
  private void verifySuspectSegments(Checkpoint checkpoint, int attempt) {
    String prefix = context.specification.prefix();
    SegmentDescriptor suspect =
        checkpoint.manifest().runs().stream()
            .flatMap(List::stream)
            .filter(segment -> context.resources.wasFoundCorrupt(prefix, segment))
            .findFirst()
            .orElse(null);
    if (suspect == null) {
      if (!checkpoint.manifest().residentSections().isEmpty()) {
        // The permit limits these loads, and its holder may need a reservation.
        releaseBuffer.run();
      }
      context.restorePermit.admitResidentTable(
          checkpoint.manifest().residentSections().stream().mapToLong(Section::length).sum(),
          () -> loadResidentSections(checkpoint, new ArrayList<>(), attempt),
          () -> readCandidate(attempt));
      return;
    }
    SegmentVerifier.verifySegment(
        context,
        suspect,
        isIntact -> {
          if (isIntact) {
            context.resources.recordIntactSegment(prefix, suspect);
            verifySuspectSegments(checkpoint, attempt);
          } else {
            rejectReference(suspect.index(), "is corrupt");
          }
        });
  }

  private void checkWidth(String table, int storedWidth, int expectedWidth) {
    if (storedWidth != expectedWidth) {
      throw new PermanentFailureException(
          String.format(
              Locale.ROOT,
              "%s has %s rows of %d words, but the job needs %d",
              context.getFullName(getCandidate()),
              table,
              storedWidth,
              expectedWidth));
    }
  }

  /** Appends the next resident section to {@code contents}, or decodes them once all are there. */
  private void loadResidentSections(Checkpoint checkpoint, List<byte[]> contents, int attempt) {
    List<Section> sections = checkpoint.manifest().residentSections();
    if (contents.size() == sections.size()) {

      context.decodeInBackground(
          () -> ResidentRows.decodeRows(context.specification, sections, contents),
          resident -> {
            onLoaded.accept(new Result(listing, checkpoint, resident, backup, damage));
            releaseBuffer.run();
          },
          corruption -> handleCorruption(sections.get(0).object(), corruption, attempt));
      return;
    }
    Section section = sections.get(contents.size());
    if (checkpoint.containsSection(section)) {
      contents.add(checkpoint.copyRange(section.offset(), section.length()));
      loadResidentSections(checkpoint, contents, attempt);
      return;
    }
    context.getRange(
        section.object(),
        section.offset(),
        section.length(),
        content -> {
          if (content.isEmpty()) {
            rejectReference(section, "does not exist");
            return;
          }
          context.addRestoredBytes(content.get().length);
          contents.add(content.get());
          loadResidentSections(checkpoint, contents, attempt);
        });
  }

  private void handleCorruption(ObjectName object, FormatException corruption, int attempt) {
    if (attempt < SegmentReader.MAX_READ_ATTEMPTS) {
      loadCandidate(attempt + 1);
    } else {
      rejectCandidate(object + " is corrupt: " + corruption.getMessage());
    }
  }

  private void rejectReference(Section section, String problem) {
    rejectCandidate(getCandidate() + " references " + section.object() + ", which " + problem);
  }

  /**
   * A predecessor may still write and delete, and a listing is not atomic. So a problem counts only
   * if the objects are still the same afterwards. Otherwise loading starts again.
   */
  private void rejectCandidate(String problem) {
    releaseBuffer.run();
    context.listObjects(
        current -> {
          if (!current.equals(listing)) {
            new CheckpointLoader(context, current, backup, damage, onLoaded).startLoading();
            return;
          }
          problems.add(problem);
          String prefix = context.specification.prefix();
          if (problems.size() >= candidates.size()) {
            handleNoCheckpoint(
                "no checkpoint under "
                    + prefix
                    + " is readable: "
                    + String.join("; ", problems.stream().limit(MAX_REPORTED_PROBLEMS).toList()));
            return;
          }
          LOGGER.warn("falling back to an older checkpoint under {}: {}", prefix, problem);
          loadCandidate(1);
        });
  }

  private void handleNoCheckpoint(String cause) {
    BackupSpecification.Fallback fallback = context.specification.backup().fallback();
    Manifest copied = backup.getManifest().checkpoint();
    if (fallback == BackupSpecification.Fallback.NONE || damage != null) {
      throw createLossFailure(cause);
    }
    if (copied != null) {
      restoreBackup(copied, cause);
    } else if (backup.getDamage() != null) {
      throw createLossFailure(backup.getDamage() + ", and " + cause);
    } else if (fallback == BackupSpecification.Fallback.BACKUP_OR_EMPTY) {
      LOGGER.warn("replaying all input, because the task has no backup yet, and {}", cause);
      loadEmptyState(cause);
    } else {
      throw createLossFailure("the task has no backup, and " + cause);
    }
  }

  /** The backup's runs may also make a newer checkpoint readable again. */
  private void restoreBackup(Manifest copied, String cause) {
    String backupPrefix = context.specification.backup().prefix();
    LOGGER.warn("restoring the backup under {}, because {}", backupPrefix, cause);
    context.restorePermit.releasePermit();
    new CheckpointCopy(
            context,
            backupPrefix,
            context.specification.prefix(),
            listing,
            unreadableObjects -> {
              if (!unreadableObjects.isEmpty()) {
                throw createLossFailure(
                    "the backup's object %s%s is corrupt or missing, and %s"
                        .formatted(backupPrefix, unreadableObjects.get(0), cause));
              }
              startSearch(context, cause, onLoaded);
            })
        .startRestore(CheckpointPart.listParts(copied));
  }

  private static PermanentFailureException createLossFailure(String cause) {
    return new PermanentFailureException(cause, Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST));
  }
}
