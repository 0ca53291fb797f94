package dev.braid.cli.pollenfeed;

/** One of several runs of the main job on one broker. Each has its own result topics. */
public record JobInstance(String name, String topicPrefix) {
  /** The job as {@code examples/pollenfeed.sql} has it. */
  public static final JobInstance DEFAULT = new JobInstance(PollenfeedJob.NAME, "");

  public static JobInstance ofName(String name) {
    return new JobInstance(name, name + "-");
  }

  public String getTopic(View view) {
    return topicPrefix + view.getTopic();
  }
}
