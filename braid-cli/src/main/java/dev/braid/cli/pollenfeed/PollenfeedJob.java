package dev.braid.cli.pollenfeed;

import dev.braid.cli.client.BraidClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  /** Returns the job's text with the topics of {@code job}, and any {@code commit_interval_ms}. */
  public static String readSql(JobInstance job, @Nullable Duration commitInterval) {
    String sql = readSql();
    String intervalOption =
        commitInterval == null ? "" : ", commit_interval_ms = '" + commitInterval.toMillis() + "'";
    for (View view : View.values()) {
      sql =
          sql.replace("'" + view.getTopic() + "'", "'" + job.getTopic(view) + "'" + intervalOption);
    }
    return sql;
  }

  /** Submits {@code sql} with the default parallelism, and waits until every task runs. */
  public static void startJob(BraidClient client, String sql, String kafka) {
    startJob(client, JobInstance.DEFAULT, sql, kafka, null);
  }

  public static void startJob(
      BraidClient client,
      JobInstance job,
      String sql,
      String kafka,
      @Nullable Integer parallelism) {
    client.submitJob(job.name(), sql, Map.of("kafka", kafka), parallelism);
    client.waitUntilRunning(job.name(), START_TIMEOUT);
  }
}
