package dev.braid.peers.flink;

import dev.braid.peers.common.CounterView;
import dev.braid.peers.common.JobSettings;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/** The queries of {@code examples/pollenfeed.sql} in Flink SQL, on one shared source. */
final class SqlJob {
  private static final String SOURCE_TEMPLATE =
      """
      CREATE TABLE events (`type` STRING, seller_id STRING, item_id STRING, amount_cents BIGINT)
      WITH ('connector' = 'kafka', 'format' = 'json', 'topic' = '%s',
            'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', %s)
      """;
  private static final String SINK_TEMPLATE =
      """
      CREATE TABLE by_%1$s (
        %1$s STRING, clicks BIGINT, carts BIGINT, payments BIGINT, revenue_cents BIGINT,
        version BIGINT, PRIMARY KEY (%1$s) NOT ENFORCED)
      WITH ('connector' = 'upsert-kafka', 'key.format' = 'raw', 'value.format' = 'json',
            'topic' = '%2$s', 'sink.delivery-guarantee' = 'exactly-once',
            'sink.transactional-id-prefix' = '%2$s',
            'sink.transaction-naming-strategy' = 'POOLING', %3$s)
      """;
  private static final String QUERY_TEMPLATE =
      """
      INSERT INTO by_%1$s
      SELECT %1$s,
             COUNT(*) FILTER (WHERE `type` = 'click'),
             COUNT(*) FILTER (WHERE `type` = 'cart'),
             COUNT(*) FILTER (WHERE `type` = 'payment'),
             SUM(CASE WHEN `type` = 'payment' THEN amount_cents ELSE 0 END),
             COUNT(*)
      FROM events GROUP BY %1$s
      """;

  private SqlJob() {}

  static void defineJob(StreamExecutionEnvironment environment, JobSettings settings) {
    StreamTableEnvironment tables =
        StreamTableEnvironment.create(environment, EnvironmentSettings.inStreamingMode());
    tables.executeSql(
        SOURCE_TEMPLATE.formatted(
            settings.inputTopic(), formatClientOptions(settings, "job.consumer.")));
    StreamStatementSet statements = tables.createStatementSet();
    for (CounterView view : CounterView.values()) {
      tables.executeSql(
          SINK_TEMPLATE.formatted(
              view.getKeyColumn(),
              settings.getTopic(view),
              formatClientOptions(settings, "job.producer.")));
      statements.addInsertSql(QUERY_TEMPLATE.formatted(view.getKeyColumn()));
    }
    statements.attachAsDataStream();
  }

  private static String formatClientOptions(JobSettings settings, String prefix) {
    return settings.selectProperties(prefix).entrySet().stream()
            .map(option -> "'properties.%s' = '%s', ".formatted(option.getKey(), option.getValue()))
            .collect(Collectors.joining())
        + "'properties.bootstrap.servers' = '%s'".formatted(settings.kafka());
  }
}
