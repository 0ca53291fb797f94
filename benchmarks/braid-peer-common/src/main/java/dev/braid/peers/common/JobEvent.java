package dev.braid.peers.common;

import java.util.Optional;

/**
 * A line with which a peer's process tells the benchmark, through its log, what it has started or
 * stopped. So the benchmark finds tasks in the same way in every engine.
 *
 * @param subject a task, or one of the constants
 */
public record JobEvent(String job, String subject, long timeMillis) {
  /** The job is about to be submitted, so the measurement starts. */
  public static final String SUBMITTED = "submitted";

  public static final String STOPPED = "stopped";
  public static final String SOURCE_PREFIX = "source-";
  public static final String AGGREGATE_PREFIX = "aggregate-";

  private static final String LINE_PREFIX = "job-event";

  public static void printEvent(JobSettings settings, String subject) {
    System.out.println(
        String.join(
            " ", LINE_PREFIX, settings.name(), subject, Long.toString(System.currentTimeMillis())));
  }

  /** Returns nothing for any other line of a log. */
  public static Optional<JobEvent> parseLine(String line) {
    String[] words = line.split(" ", -1);
    return words.length == 4 && words[0].equals(LINE_PREFIX) && words[3].matches("[0-9]{13}")
        ? Optional.of(new JobEvent(words[1], words[2], Long.parseLong(words[3])))
        : Optional.empty();
  }
}
