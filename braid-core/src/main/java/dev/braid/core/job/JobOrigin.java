package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import dev.braid.state.Horizon;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state from which a job starts. See journal/start-from-state.md and journal/import.md.
 *
 * @param uniqueName the {@link JobTopology#uniqueName} of the original, which names its objects
 * @param resumeOffsets the result of {@code ResumeOffsets.resolveOffsets}, or empty if all input
 *     topics are the original's
 * @param findings what the original's tasks had found, until the start is planned
 * @param losses what the new job lacks, once the start is planned
 * @param importedViews the indexes of the views whose rows were imported, here or in an original
 * @param baseExtent null until the started job gains a view or a partition, or rebuilds a task
 */
public record JobOrigin(
    String name,
    String uniqueName,
    List<SinkLayout> sinkLayouts,
    boolean acceptsLoss,
    List<Long> resumeOffsets,
    List<Finding> findings,
    State state,
    List<StartLoss> losses,
    Kind kind,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> importedViews,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BaseExtent baseExtent) {

  /** Version 7 of the cluster state has no {@code kind}. */
  public JobOrigin {
    kind = Objects.requireNonNullElse(kind, Kind.JOB);
  }

  /** Who supplies the base checkpoints. The names are stored. */
  public enum Kind {
    /** The workers copy them from a cancelled job of this cluster. */
    JOB,
    /** A client uploads them from a job's copy in another store. */
    COPY,
    /** A client builds and uploads those of the imported views' owners. All others are empty. */
    IMPORT
  }

  /** The names are stored. */
  public enum State {
    /** Each task only copies its base checkpoint. Nothing is read from Kafka or published. */
    COPYING,
    /** The job is cancelled for good, because its losses were not accepted. */
    REFUSED,
    /** The job no longer needs the original. */
    STARTED
  }

  /**
   * The job's size at its start. The tasks of later groups and partitions have no base checkpoint.
   *
   * @param rebuiltTasks the tasks that a repair has started without their base
   */
  public record BaseExtent(
      int groupCount,
      int sourceCount,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<TaskId> rebuiltTasks) {
    BaseExtent withRebuiltTasks(List<TaskId> tasks) {
      return new BaseExtent(
          groupCount,
          sourceCount,
          Stream.concat(rebuiltTasks.stream(), tasks.stream()).distinct().toList());
    }
  }

  /**
   * The size of a sink of the original. Checkpoint metadata before version 7 cannot be decoded
   * without it.
   */
  public record SinkLayout(int partitionCount, int taskCount) {

    public static SinkLayout of(ResultTopic topic) {
      return new SinkLayout(topic.startOffsets().size(), topic.taskCount());
    }

    ResultTopic createTopic() {
      return new ResultTopic("", Collections.nCopies(partitionCount, 0L), taskCount);
    }
  }

  /**
   * The part of an {@link InputLoss} that the planning needs. {@link Diagnosis} defines the
   * components.
   */
  public record Finding(
      TaskId task,
      Diagnosis.Kind kind,
      int partition,
      long fromOffset,
      long toOffset,
      LogPosition lastRead) {

    public static Finding of(InputLoss loss) {
      return of(loss.task(), loss.diagnosis());
    }

    static Finding of(TaskId task, Diagnosis diagnosis) {
      return new Finding(
          task,
          diagnosis.kind(),
          task.kind() == TaskKind.SOURCE ? task.index() : diagnosis.partition(),
          diagnosis.fromOffset(),
          diagnosis.toOffset(),
          diagnosis.lastRead());
    }
  }

  /** Returns what {@code source} had found. Its kind is {@code EXTERNAL} if that is nothing. */
  public Finding getFinding(TaskId source) {
    return findings.stream()
        .filter(finding -> finding.task().equals(source))
        .findFirst()
        .orElse(Finding.of(source, Diagnosis.EXTERNAL));
  }

  /** Returns whether the source reads another topic than the original's did. */
  public boolean hasResumeOffset(int sourceIndex) {
    return !resumeOffsets.isEmpty() && resumeOffsets.get(sourceIndex) >= 0;
  }

  /**
   * Returns whether the job takes over the original's Avro schemas. A job that reads only other
   * topics replays none of the original's records, and their registry may assign the ids otherwise.
   */
  public boolean inheritsSchemas() {
    return kind != Kind.IMPORT
        && (resumeOffsets.isEmpty() || resumeOffsets.stream().anyMatch(offset -> offset < 0));
  }

  /** Returns the origin of a job whose {@code importedViews} start with imported rows. */
  public static JobOrigin ofImport(List<Integer> importedViews) {
    return new JobOrigin(
        "",
        "",
        List.of(),
        /* acceptsLoss= */ false,
        List.of(),
        List.of(),
        State.COPYING,
        List.of(),
        Kind.IMPORT,
        importedViews,
        null);
  }

  /** Returns whether a client uploads the base checkpoint of {@code task}. */
  public boolean hasUploadedBase(TaskId task) {
    return switch (kind) {
      case JOB -> false;
      case COPY -> task.kind() != TaskKind.SINK;
      case IMPORT -> task.kind() == TaskKind.AGGREGATE && importedViews.contains(task.stage());
    };
  }

  public JobOrigin withOutcome(State newState, List<StartLoss> newLosses) {
    return new JobOrigin(
        name,
        uniqueName,
        sinkLayouts,
        acceptsLoss,
        resumeOffsets,
        List.of(),
        newState,
        newLosses,
        kind,
        importedViews,
        baseExtent);
  }

  JobOrigin withBaseExtent(BaseExtent extent) {
    return new JobOrigin(
        name,
        uniqueName,
        sinkLayouts,
        acceptsLoss,
        resumeOffsets,
        findings,
        state,
        losses,
        kind,
        importedViews,
        extent);
  }

  /**
   * Returns the time up to which the windows of {@code owner} are lost, or {@link Horizon#NO_TIME}.
   */
  public long findLostHorizon(TaskId owner) {
    return losses.stream()
        .filter(loss -> loss.tasks().contains(owner))
        .mapToLong(StartLoss::horizonMillis)
        .reduce(Horizon.NO_TIME, Math::max);
  }
}
