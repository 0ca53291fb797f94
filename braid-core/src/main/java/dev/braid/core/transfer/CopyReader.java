package dev.braid.core.transfer;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.host.BaseStores;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.origin.BaseMetadata;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SortedRunWriter;
import dev.braid.state.store.CheckpointPart;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts a job's copy into the base checkpoints of the new {@code job}. Several threads may use
 * it, for different tasks.
 */
public record CopyReader(CopyStore source, CopyIndex index, JobTopology job) {
  /**
   * The checkpoint object of a base.
   *
   * @param damage why the base is empty although the copy has the task, or else null
   */
  public record Base(CheckpointId id, byte[] content, @Nullable String damage) {}

  /**
   * Passes the verified objects that the base references to {@code onObject}, and returns it. A
   * task with a damaged copy gets an empty base, so that the start replays its input or names the
   * loss.
   */
  public Base readBase(TaskId task, BiConsumer<ObjectName, byte[]> onObject) {
    CheckpointId id = index.checkpointsByTask().get(job.getTaskName(task));
    if (id == null) {
      return createEmptyBase(task, null);
    }
    try {
      return convertCheckpoint(task, id, onObject);
    } catch (FormatException damage) {
      boolean isCurrent =
          source
              .get(CopyIndex.OBJECT_NAME)
              .filter(
                  object ->
                      CopyIndex.decodeIndex(object.content())
                          .checkpointsByTask()
                          .equals(index.checkpointsByTask()))
              .isPresent();
      if (!isCurrent) {
        throw new CopyException(
            "another command has replaced the copy while this one read it; try again");
      }
      return createEmptyBase(
          task,
          "the copy of %s is damaged: %s".formatted(job.getTaskName(task), damage.getMessage()));
    }
  }

  private Base convertCheckpoint(
      TaskId task, CheckpointId id, BiConsumer<ObjectName, byte[]> onObject) {
    JobTopology original = index.description().topology();
    String prefix = CopyIndex.formatTaskPrefix(original, task);
    ObjectName name = ObjectName.ofCheckpoint(id);
    byte[] content = getObject(prefix + name);
    Manifest stored = CheckpointObject.decodeManifest(name, content);
    String expectedName = BaseStores.specifyStore(original, task).stateName();
    if (stored.stateName() != null && !stored.stateName().equals(expectedName)) {
      throw new FormatException(
          "it belongs to %s, not to %s".formatted(stored.stateName(), expectedName));
    }
    for (CheckpointPart part : CheckpointPart.listParts(stored)) {
      byte[] partContent =
          part.verifyContent(part.hasManifest() ? content : getObject(prefix + part.name()));
      if (!part.hasManifest()) {
        onObject.accept(part.name(), partContent);
      }
    }
    Manifest base =
        stored
            .withMetadata(BaseMetadata.convertMetadata(stored.metadata(), job, task))
            .withStateName(BaseStores.specifyStore(job, task).stateName());
    return new Base(id, CheckpointObject.replaceManifest(content, base), null);
  }

  private Base createEmptyBase(TaskId task, @Nullable String damage) {
    byte[] content =
        SortedRunWriter.encodeEmptyCheckpoint(
            BaseStores.specifyStore(job, task), BaseMetadata.convertMetadata(null, job, task));
    return new Base(SortedRunWriter.BASE_ID, content, damage);
  }

  private byte[] getObject(String name) {
    return source.get(name).orElseThrow(() -> new FormatException(name + " is missing")).content();
  }
}
