package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.Manifest;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.util.ArrayDeque;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One epoch's access to its task's {@link BackupManifest}. Updates run one at a time. */
final class BackupManifestRegister {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupManifestRegister.class);

  private final StoreContext context;
  private final String objectName;
  private final ArrayDeque<Runnable> updates = new ArrayDeque<>(0);

  /** The last intact manifest that was read or written. */
  private BackupManifest manifest = BackupManifest.EMPTY;

  private @Nullable String tag;
  private @Nullable String damage;

  BackupManifestRegister(StoreContext context) {
    this.context = context;
    this.objectName = context.specification.backup().prefix() + BackupManifest.OBJECT_NAME;
  }

  BackupManifest getManifest() {
    return manifest;
  }

  /** Returns why the object was unusable at the last read, or null if it was intact or absent. */
  @Nullable String getDamage() {
    return damage;
  }

  /** Returns whether the last read or write has found a manifest that this epoch wrote. */
  private boolean isWrittenByThisEpoch() {
    return tag != null && damage == null && manifest.writerEpoch() == context.specification.epoch();
  }

  void readManifest(Runnable onRead) {
    readManifest(onRead, 1);
  }

  /** Reads the object after all pending updates, and rewrites it unless this epoch wrote it. */
  void verifyManifest(Runnable onVerified) {
    queueUpdate(
        () ->
            readManifest(
                () -> {
                  if (isWrittenByThisEpoch()) {
                    finishUpdate(onVerified);
                  } else {
                    writeManifest(UnaryOperator.identity(), onVerified);
                  }
                }));
  }

  /**
   * Applies {@code edit} by compare-and-swap. No update completes once a later epoch has written
   * the manifest.
   */
  void updateManifest(UnaryOperator<BackupManifest> edit, Runnable onStored) {
    queueUpdate(() -> writeManifest(edit, onStored));
  }

  private void queueUpdate(Runnable update) {
    updates.add(update);
    if (updates.size() == 1) {
      update.run();
    }
  }

  private void finishUpdate(Runnable onStored) {
    updates.remove();
    if (!updates.isEmpty()) {
      updates.element().run();
    }
    onStored.run();
  }

  private void writeManifest(UnaryOperator<BackupManifest> edit, Runnable onStored) {
    int epoch = context.specification.epoch();
    if (manifest.writerEpoch() > epoch) {
      return;
    }
    BackupManifest edited = edit.apply(manifest).withWriterEpoch(epoch);
    context.compareAndSwap(
        objectName,
        tag,
        edited.encode(),
        newTag -> {
          if (newTag.isEmpty()) {
            readManifest(() -> writeManifest(edit, onStored));
            return;
          }
          manifest = edited;
          tag = newTag.get();
          damage = null;
          finishUpdate(onStored);
        });
  }

  private void readManifest(Runnable onRead, int attempt) {
    context.getLoadedObject(
        objectName,
        /* sizeBytes= */ 0,
        stored -> {
          tag = stored.map(StoredObject::tag).orElse(null);
          damage = stored.map(object -> adoptManifest(object.content())).orElse(null);
          if (damage != null && attempt < SegmentReader.MAX_READ_ATTEMPTS) {
            readManifest(onRead, attempt + 1);
            return;
          }
          if (damage != null) {
            LOGGER.warn("the task has no usable backup: {}", damage);
          }
          onRead.run();
        });
  }

  /** Returns why {@code content} is unusable, or null. */
  private @Nullable String adoptManifest(byte[] content) {
    try {
      BackupManifest decoded = BackupManifest.decode(content);
      Manifest checkpoint = decoded.checkpoint();
      String stateName =
          context.specification.getStateName(checkpoint == null ? 0 : checkpoint.id().epoch());
      if (checkpoint != null && !stateName.equals(checkpoint.stateName())) {
        return "%s belongs to %s, not to %s"
            .formatted(objectName, checkpoint.stateName(), stateName);
      }
      manifest = decoded;
      return null;
    } catch (FormatException corruption) {
      return objectName + " is corrupt: " + corruption.getMessage();
    }
  }
}
