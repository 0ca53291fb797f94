package dev.braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.job.TaskId;
import dev.braid.core.transfer.BaseUpload;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Uploads the bases of a job through a coordinator, as the HTTP API does. */
record BaseUploader(ScriptedJob job) {
  void putObject(TaskId task, ObjectName name, byte[] content) {
    this.<String>runUpload(task, (upload, callback) -> upload.storeObject(name, content, callback));
  }

  void putBase(TaskId task, CheckpointId id, byte[] content) {
    long wallMillis = job.simulation.getContext().getWallMillis();
    this.<Optional<String>>runUpload(
        task,
        (upload, callback) ->
            upload.storeBase(ObjectName.ofCheckpoint(id), content, wallMillis, callback));
  }

  private <T> void runUpload(TaskId task, BiConsumer<BaseUpload, Callback<T>> request) {
    job.simulation.runUntil(
        "a coordinator is ready",
        () ->
            job.simulation.getCluster().listCoordinators().stream()
                .anyMatch(CoordinatorProcess::isReady));
    CoordinatorProcess coordinator = JobSuccession.findCoordinator(job);
    ObjectStore store =
        job.simulation.getBucket().openClient(coordinator.getThread(), unused -> {});
    List<Object> outcomes = new ArrayList<>();
    coordinator.callCoordinator(
        unused ->
            request.accept(
                new BaseUpload(store, job.simulation.getTopology(), task),
                Callback.of(outcomes::add, outcomes::add)));
    job.simulation.runUntil("the upload has a result", () -> !outcomes.isEmpty());
    assertThat(outcomes.get(0)).isNotInstanceOf(Exception.class);
  }
}
