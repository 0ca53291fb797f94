package dev.braid.benchmarks.state;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.core.plan.RowLayout;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;

/**
 * The benchmark's job, and the right answer for each of its keys.
 *
 * @param seededOwners the aggregate tasks that start with the accounts' history; the others start
 *     empty
 */
record AccountJob(Accounts accounts, int aggregateCount, BitSet seededOwners) {
  static final String NAME = "accounts";
  static final String VIEW = "accounts";
  static final String INPUT_TOPIC = "events";
  static final String RESULT_TOPIC = "account-totals";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String SQL =
      """
      CREATE SOURCE events (account VARCHAR NOT NULL, amount BIGINT NOT NULL)
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'events', format = 'json');

      CREATE MATERIALIZED VIEW accounts AS
      SELECT account, SUM(amount) AS total FROM events WHERE amount > 0 GROUP BY account;

      CREATE SINK results FROM accounts
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'account-totals');
      """;

  static void startJob(BraidClient client, String kafka, int aggregateCount) {
    client.submitJob(NAME, SQL, Map.of("kafka", kafka), aggregateCount);
    client.waitUntilRunning(NAME, START_TIMEOUT);
  }

  static RowLayout compileLayout() {
    try {
      return JobCompiler.compileJob(SQL, Map.of("kafka", "127.0.0.1:9092")).views().get(0).layout();
    } catch (JobFileException e) {
      throw new IllegalStateException("the benchmark's SQL is invalid", e);
    }
  }

  static List<TaskInfo> listTasks(BraidClient client) {
    return client.listTasks(NAME);
  }

  /** Returns whether the task runs, and has nothing left to download. */
  static boolean isRestored(TaskInfo task) {
    return task.isRunning() && task.metrics().getOrDefault("restore_pending_bytes", 1L) == 0;
  }

  /** Returns the task's number within its stage. */
  static int parseIndex(TaskInfo task) {
    return Integer.parseInt(task.id().substring(task.id().lastIndexOf('-') + 1));
  }

  /** Returns the indexes of those of {@code tasks} that have {@code kind}. */
  static BitSet collectIndexes(List<TaskInfo> tasks, String kind) {
    BitSet indexes = new BitSet();
    tasks.stream()
        .filter(task -> task.kind().equals(kind))
        .forEach(task -> indexes.set(parseIndex(task)));
    return indexes;
  }

  static byte[] encodeEvent(String account, long amount) {
    return ("{\"account\":\"" + account + "\",\"amount\":" + amount + "}")
        .getBytes(StandardCharsets.UTF_8);
  }

  String formatKey(int rank) {
    return new String(accounts.encodeKey(rank), StandardCharsets.UTF_8);
  }

  /** Returns the hash that selects the account's owner and result partition. */
  int hashKey(int rank) {
    return Utils.toPositive(Utils.murmur2(accounts.encodeKey(rank)));
  }

  int getOwner(int rank) {
    return hashKey(rank) % aggregateCount;
  }

  boolean isSeeded(int rank) {
    return seededOwners.get(getOwner(rank));
  }

  /**
   * Returns how many of the account's events {@code row} covers, or a negative number if the row is
   * not the account's old totals plus a prefix of its events.
   */
  long countCoveredEvents(int rank, Totals row) {
    Totals initial = isSeeded(rank) ? accounts.getStoredTotals(rank) : Totals.ABSENT;
    long eventCount = row.version() - initial.version();
    return row.equals(initial.addEvents(rank, eventCount)) ? eventCount : -1;
  }
}
