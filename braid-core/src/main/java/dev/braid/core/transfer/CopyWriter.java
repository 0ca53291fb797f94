package dev.braid.core.transfer;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.origin.NeededOffsets;
import dev.braid.core.schema.StoredSchema;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.store.CheckpointPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the backups of a running job to another store. The earlier copy stays whole until the new
 * {@link CopyIndex} replaces it. See journal/import.md.
 *
 * @param verifiesAll whether the objects of the earlier copy are read again too
 * @param maxObjectBytes the size of the largest object that a start from the copy can upload
 */
public record CopyWriter(
    Cluster cluster, CopyStore target, TaskMapper mapper, boolean verifiesAll, int maxObjectBytes) {
  /**
   * A partial task discards a window only once its owner's backup holds that window's last rows. So
   * an owner that is copied later lacks none of them.
   */
  private static final List<TaskKind> COPY_ORDER =
      List.of(TaskKind.SOURCE, TaskKind.PARTIAL, TaskKind.AGGREGATE);

  /** A task that refreshes its backup deletes objects of the previous one. */
  private static final int MAX_TASK_ATTEMPTS = 10;

  /** The cluster that runs the job. The calls block, and may come from several threads. */
  public interface Cluster {
    /** Returns the job with every change that was stored before the call. */
    JobDescription describeJob();

    Optional<byte[]> getBackupObject(TaskId task, String object);

    /** Returns the Avro schemas that the job has stored before the call. */
    Map<Integer, StoredSchema> listSchemas();
  }

  /** Applies a function to several tasks, possibly in parallel, and keeps their order. */
  public interface TaskMapper {
    List<TaskCopy> mapTasks(List<TaskId> tasks, Function<TaskId, TaskCopy> function);
  }

  /** {@code garbage} has the objects of the task that {@code checkpoint} does not need. */
  public record TaskCopy(
      TaskId task, Manifest checkpoint, long totalBytes, long writtenBytes, List<String> garbage) {}

  /** {@code neededOffsets} has by source index the first record that the copy needs from Kafka. */
  public record Result(
      int taskCount, long totalBytes, long writtenBytes, List<Long> neededOffsets) {}

  /**
   * Returns null if the job or the index has changed meanwhile, so that a new attempt is needed.
   */
  public @Nullable Result tryCopy(long wallMillis) {
    Optional<ObjectStore.StoredObject> stored = target.get(CopyIndex.OBJECT_NAME);
    CopyIndex previous = stored.map(object -> CopyIndex.decodeIndex(object.content())).orElse(null);
    JobTopology job = cluster.describeJob().topology();
    checkOwner(previous, job);
    Map<String, CheckpointId> checkpoints = new TreeMap<>();
    NeededOffsets neededOffsets = new NeededOffsets(job);
    List<String> garbage = new ArrayList<>(listObjectsOfFormerTasks(job, previous));
    long totalBytes = 0;
    long writtenBytes = 0;
    for (TaskKind kind : COPY_ORDER) {
      for (List<TaskId> tasks : listBatches(job, kind)) {
        for (TaskCopy copy : mapper.mapTasks(tasks, task -> copyTask(job, task, previous))) {
          checkpoints.put(job.getTaskName(copy.task()), copy.checkpoint().id());
          garbage.addAll(copy.garbage());
          totalBytes += copy.totalBytes();
          writtenBytes += copy.writtenBytes();
          if (!tryRecordCheckpoint(neededOffsets, copy, job)) {
            return null;
          }
        }
      }
    }
    // A schema is stored before its first use, so a later listing has all that the checkpoints
    // need.
    Map<Integer, StoredSchema> schemas =
        job.plan().source().readsAvro() ? cluster.listSchemas() : Map.of();
    // A checkpoint may depend on a partition, a sink or a gap that the job has gained meanwhile.
    JobDescription description = cluster.describeJob();
    if (!description.topology().equals(job)
        || !target.compareAndSwap(
            CopyIndex.OBJECT_NAME,
            stored.map(ObjectStore.StoredObject::tag).orElse(null),
            new CopyIndex(description, wallMillis, checkpoints, schemas).encodeIndex())) {
      return null;
    }
    garbage.forEach(target::delete);
    return new Result(checkpoints.size(), totalBytes, writtenBytes, neededOffsets.listOffsets());
  }

  /**
   * Returns the objects under prefixes that a rescale, a rebuild or a drop has retired. The listing
   * covers the whole job, so it is left out while the earlier copy has only current prefixes.
   */
  private List<String> listObjectsOfFormerTasks(JobTopology job, @Nullable CopyIndex previous) {
    Set<String> prefixes = collectPrefixes(job);
    if (!verifiesAll
        && previous != null
        && prefixes.containsAll(collectPrefixes(previous.description().topology()))) {
      return List.of();
    }
    return target.list(CopyIndex.formatJobPrefix(job)).stream()
        .map(ObjectStore.ObjectSummary::name)
        .filter(name -> !prefixes.contains(name.substring(0, name.lastIndexOf('/') + 1)))
        .toList();
  }

  private static Set<String> collectPrefixes(JobTopology job) {
    return job.listTasks().stream()
        .map(task -> CopyIndex.formatTaskPrefix(job, task))
        .collect(Collectors.toSet());
  }

  /** Bounds the number of manifests in memory. */
  private static List<List<TaskId>> listBatches(JobTopology job, TaskKind kind) {
    int batchSize = 256;
    List<TaskId> tasks = job.listTasks().stream().filter(task -> task.kind() == kind).toList();
    return IntStream.iterate(0, start -> start < tasks.size(), start -> start + batchSize)
        .mapToObj(start -> tasks.subList(start, Math.min(tasks.size(), start + batchSize)))
        .toList();
  }

  /** Returns false if the checkpoint does not fit {@code job}, because that has changed. */
  private boolean tryRecordCheckpoint(NeededOffsets offsets, TaskCopy copy, JobTopology job) {
    try {
      offsets.recordCheckpoint(copy.task(), copy.checkpoint());
      return true;
    } catch (FormatException | PermanentFailureException mismatch) {
      if (cluster.describeJob().topology().equals(job)) {
        throw new CopyException(
            "cannot read the backup of %s: %s"
                .formatted(job.getTaskName(copy.task()), mismatch.getMessage()));
      }
      return false;
    }
  }

  private static void checkOwner(@Nullable CopyIndex previous, JobTopology job) {
    if (job.plan().deduplicates()) {
      throw new CopyException(
          "job " + job.name() + " has DISTINCT ON, so no other job can start from its state");
    }
    if (job.awaitsStart()) {
      throw new CopyException("job " + job.name() + " has not started, so it has no state to copy");
    }
    if (job.parallelism().rescale() != null) {
      throw new CopyException(
          "job " + job.name() + " cannot be copied until its rescale is complete");
    }
    if (previous != null
        && !previous.description().topology().uniqueName().equals(job.uniqueName())) {
      throw new CopyException(
          "the target holds a copy of another job, %s; use one location for each job"
              .formatted(previous.description().topology().uniqueName()));
    }
  }

  /**
   * The target is listed before the backup is read. Each listed object is then from a backup that
   * is no newer, so no later copy needs it unless this one does.
   */
  private TaskCopy copyTask(JobTopology job, TaskId task, @Nullable CopyIndex previous) {
    String prefix = CopyIndex.formatTaskPrefix(job, task);
    Map<String, Long> sizes = new TreeMap<>();
    target.list(prefix).forEach(object -> sizes.put(object.name(), object.sizeBytes()));
    CheckpointId previousId =
        previous == null || verifiesAll
            ? null
            : previous.checkpointsByTask().get(job.getTaskName(task));
    Set<CheckpointPart> verifiedParts = listVerifiedParts(prefix, previousId);
    String problem = "";
    for (int attempt = 0; attempt < MAX_TASK_ATTEMPTS; attempt++) {
      try {
        return copyBackup(task, prefix, sizes, verifiedParts);
      } catch (FormatException unreadable) {
        problem = String.valueOf(unreadable.getMessage());
      }
    }
    throw new CopyException(
        "cannot read the backup of %s: %s".formatted(job.getTaskName(task), problem));
  }

  private Set<CheckpointPart> listVerifiedParts(String prefix, @Nullable CheckpointId id) {
    Set<CheckpointPart> parts = new HashSet<>();
    if (id != null) {
      ObjectName name = ObjectName.ofCheckpoint(id);
      try {
        target
            .get(prefix + name)
            .ifPresent(
                object ->
                    parts.addAll(
                        CheckpointPart.listParts(
                            CheckpointObject.decodeManifest(name, object.content()))));
      } catch (FormatException corrupt) {
        // Each object is then verified again.
      }
    }
    return parts;
  }

  /** Adds each object that it stores to {@code sizes} and to {@code verifiedParts}. */
  private TaskCopy copyBackup(
      TaskId task, String prefix, Map<String, Long> sizes, Set<CheckpointPart> verifiedParts) {
    Manifest summary =
        BackupManifest.decode(getObject(task, BackupManifest.OBJECT_NAME)).checkpoint();
    if (summary == null) {
      throw new FormatException("it has no checkpoint yet");
    }
    ObjectName checkpointName = ObjectName.ofCheckpoint(summary.id());
    byte[] checkpointContent = getObject(task, checkpointName.toString());
    Manifest checkpoint = CheckpointObject.decodeManifest(checkpointName, checkpointContent);
    Set<String> neededNames = new HashSet<>();
    long totalBytes = 0;
    long writtenBytes = 0;
    for (CheckpointPart part : CheckpointPart.listParts(checkpoint)) {
      String name = prefix + part.name();
      boolean isStored =
          sizes.getOrDefault(name, 0L) >= part.computeMinBytes()
              && (part.hasManifest()
                  ? target
                      .get(name)
                      .filter(object -> Arrays.equals(object.content(), checkpointContent))
                      .isPresent()
                  : verifiedParts.contains(part) || isIntact(name, part));
      if (!isStored) {
        byte[] content =
            part.verifyContent(
                part.hasManifest() ? checkpointContent : getObject(task, part.name().toString()));
        target.put(name, content);
        sizes.put(name, (long) content.length);
        writtenBytes += content.length;
      }
      if (sizes.getOrDefault(name, 0L) > maxObjectBytes) {
        throw new CopyException(
            "object %s has over %d bytes, so no job could start from the copy; the earlier copy is intact"
                .formatted(name, maxObjectBytes));
      }
      verifiedParts.add(part);
      neededNames.add(name);
      totalBytes += sizes.getOrDefault(name, 0L);
    }
    return new TaskCopy(
        task,
        checkpoint,
        totalBytes,
        writtenBytes,
        sizes.keySet().stream().filter(name -> !neededNames.contains(name)).toList());
  }

  private boolean isIntact(String name, CheckpointPart part) {
    try {
      return target.get(name).map(object -> part.verifyContent(object.content())).isPresent();
    } catch (FormatException corrupt) {
      return false;
    }
  }

  private byte[] getObject(TaskId task, String object) {
    return cluster
        .getBackupObject(task, object)
        .orElseThrow(() -> new FormatException("its object " + object + " is missing"));
  }
}
