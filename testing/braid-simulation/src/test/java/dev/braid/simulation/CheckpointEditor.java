package dev.braid.simulation;

import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.TaskMetadata;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import java.util.function.UnaryOperator;

/** Rewrites stored checkpoints, so that they equal those of an earlier release. */
final class CheckpointEditor {
  private CheckpointEditor() {}

  static void replaceMetadata(ScriptedJob job, TaskId task, UnaryOperator<TaskMetadata> editor) {
    var bucket = job.simulation.getBucket();
    String prefix = job.simulation.getTopology().getStoragePrefix(task);
    for (var object : bucket.listObjects(prefix)) {
      if (object.name().endsWith(".checkpoint")) {
        byte[] content = bucket.findObject(object.name()).orElseThrow().content();
        Manifest manifest =
            CheckpointObject.decodeManifest(
                ObjectName.parseName(object.name().substring(prefix.length())).orElseThrow(),
                content);
        TaskMetadata metadata =
            MetadataCodec.decodeMetadata(manifest.metadata(), job.simulation.getTopology(), task);
        // The original object may hold a segment, so the edited manifest gets a later sequence.
        CheckpointId id = new CheckpointId(manifest.id().epoch(), manifest.id().sequence() + 1000);
        Manifest edited =
            new Manifest(
                id,
                manifest.lazyWidth(),
                manifest.residentWidth(),
                manifest.runs(),
                manifest.residentSections(),
                MetadataCodec.encodeMetadata(editor.apply(metadata)),
                manifest.stateName());
        bucket.putObject(
            prefix + ObjectName.ofCheckpoint(id), new CheckpointObject(id).encodeObject(edited));
      }
    }
  }
}
