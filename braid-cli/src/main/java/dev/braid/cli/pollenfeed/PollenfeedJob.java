package dev.braid.cli.pollenfeed;

import dev.braid.cli.client.BraidClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** The job in {@code examples/pollenfeed.sql}, which the build copies into the jar. */
public final class PollenfeedJob {
  public static final String NAME = "pollenfeed";
  public static final String INPUT_TOPIC = "events";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private PollenfeedJob() {}

  public static String readSql() {
    try (InputStream input = PollenfeedJob.class.getResourceAsStream(NAME + ".sql")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the job's text with the topics of {@code job}, and {@code commit_interval_ms} on every
   * sink.
   */
  public static String readSql(JobInstance job, Duration commitInterval) {
    String sql = readSql();
    for (View view : View.values()) {
      sql =
          sql.replace(
              "topic = '%s'".formatted(view.getTopic()),
              "topic = '%s', commit_interval_ms = '%d'"
                  .formatted(job.getTopic(view), commitInterval.toMillis()));
    }
    return sql;
  }

  /** Submits {@code sql} with the default parallelism, and waits until every task runs. */
  public static void startJob(BraidClient client, String sql, String kafka) {
    startJob(client, JobInstance.DEFAULT, sql, kafka);
  }

  public static void startJob(BraidClient client, JobInstance job, String sql, String kafka) {
    client.submitJob(job.name(), sql, Map.of("kafka", kafka), null);
    client.waitUntilRunning(job.name(), START_TIMEOUT);
  }
}
