package dev.braid.core.transfer;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Callback;
import dev.braid.core.host.BaseStores;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore;
import java.util.List;
import java.util.Optional;

/**
 * Stores the objects of a task's base checkpoint as its first backup. Each write may be repeated,
 * through any node. The task waits for the backup's manifest, and then verifies every object.
 */
public record BaseUpload(ObjectStore store, JobTopology job, TaskId task) {
  /** Stores an object that the base references. */
  public void storeObject(ObjectName name, byte[] content, Callback<String> callback) {
    store.put(job.getBackupPrefix(task) + name, content, callback);
  }

  /**
   * Stores the checkpoint object {@code name}, and makes it the base unless the task has one.
   *
   * @throws FormatException if {@code content} is not a checkpoint of this task
   */
  public void storeBase(
      ObjectName name, byte[] content, long wallMillis, Callback<Optional<String>> callback) {
    Manifest checkpoint = CheckpointObject.decodeManifest(name, content);
    String stateName = BaseStores.specifyStore(job, task).stateName();
    if (!stateName.equals(checkpoint.stateName())) {
      throw new FormatException(
          "the checkpoint belongs to %s, not to %s".formatted(checkpoint.stateName(), stateName));
    }
    var unused = MetadataCodec.decodeMetadata(checkpoint.metadata(), job, task);
    byte[] manifest = new BackupManifest(0, wallMillis, List.of(), checkpoint).encode();
    storeObject(
        name,
        content,
        Callback.of(
            tag ->
                store.compareAndSwap(
                    job.getBackupPrefix(task) + BackupManifest.OBJECT_NAME,
                    null,
                    manifest,
                    callback),
            callback::handleFailure));
  }
}
