package dev.braid.core.coordinator;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobFile;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link JobTopology} that the submitter chooses. */
public record JobSubmission(
    String name,
    JobPlan plan,
    Parallelism parallelism,
    HotKeyPolicy hotKeyPolicy,
    InputTopic input,
    List<ResultTopic> results,
    @Nullable JobOrigin origin,
    @Nullable JobFile file) {
  public static final int MAX_TASK_COUNT = 200_000;

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  public JobSubmission {
    checkName(name);
    checkTaskCount(
        name,
        input.startOffsets().size()
            + JobTopology.countViewAndSinkTasks(plan, parallelism, results));
  }

  /** Creates the submission of a job that starts empty, and has no file. */
  public JobSubmission(
      String name,
      JobPlan plan,
      Parallelism parallelism,
      HotKeyPolicy hotKeyPolicy,
      InputTopic input,
      List<ResultTopic> results) {
    this(name, plan, parallelism, hotKeyPolicy, input, results, null, null);
  }

  /** Throws {@link IllegalArgumentException} if {@code taskCount} exceeds the limit. */
  static void checkTaskCount(String name, long taskCount) {
    if (taskCount > MAX_TASK_COUNT) {
      throw new IllegalArgumentException(
          "job "
              + name
              + " would have "
              + taskCount
              + " tasks, but the limit is "
              + MAX_TASK_COUNT);
    }
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code name} can be part of an object's name.
   */
  public static void checkName(String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "job name '" + name + "' does not match " + NAME_PATTERN.pattern());
    }
  }
}
