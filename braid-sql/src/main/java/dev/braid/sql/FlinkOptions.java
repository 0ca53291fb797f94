package dev.braid.sql;

import dev.braid.core.plan.SourcePlan;
import java.util.List;
import java.util.Map;

/** The options of Flink's Kafka connector that have an equivalent. Other values are refused. */
final class FlinkOptions {
  private static final String STARTUP_MODE = "scan.startup.mode";
  private static final String STARTUP_MILLIS = "scan.startup.timestamp-millis";
  private static final String GROUP_ID = "properties.group.id";
  private static final String IGNORE_ERRORS = "json.ignore-parse-errors";
  private static final String FAIL_ON_MISSING = "json.fail-on-missing-field";
  private static final String TIME_STANDARD = "json.timestamp-format.standard";

  static final Map<String, String> ALIASES =
      Map.of(
          "properties.bootstrap.servers",
          "bootstrap_servers",
          "value.format",
          "format",
          "avro-confluent.url",
          ConnectorOptions.REGISTRY_URL,
          "value.avro-confluent.url",
          ConnectorOptions.REGISTRY_URL);
  static final List<String> SOURCE_NAMES =
      List.of(
          STARTUP_MODE, STARTUP_MILLIS, GROUP_ID, IGNORE_ERRORS, FAIL_ON_MISSING, TIME_STANDARD);

  private FlinkOptions() {}

  /** Accepts the values that describe what Braid always does. */
  static void checkJsonOptions(ConnectorOptions options) throws JobFileException {
    options.getChoice(IGNORE_ERRORS, List.of("true"));
    options.getChoice(FAIL_ON_MISSING, List.of("false"));
    options.getChoice(TIME_STANDARD, List.of("sql", "iso-8601"));
  }

  /** Returns {@link SourcePlan#startMillis}, from either Flink's options or {@code start_from}. */
  static long getStartMillis(ConnectorOptions options) throws JobFileException {
    if (!options.hasOption(STARTUP_MODE)) {
      if (options.hasOption(GROUP_ID) && !options.hasOption("start_from")) {
        throw new JobFileException(
            options.getValueToken(GROUP_ID),
            "a job cannot start at a consumer group's offsets, which is Flink's default; set "
                + STARTUP_MODE);
      }
      return options.getStartMillis("start_from");
    }
    if (options.hasOption("start_from")) {
      throw new JobFileException(
          options.getValueToken(STARTUP_MODE), "set only one of start_from and " + STARTUP_MODE);
    }
    return switch (options.getChoice(
        STARTUP_MODE, List.of("earliest-offset", "latest-offset", "timestamp"))) {
      case "earliest-offset" -> SourcePlan.STATED_EARLIEST;
      case "latest-offset" -> SourcePlan.LATEST;
      default -> parseStartupMillis(options);
    };
  }

  private static long parseStartupMillis(ConnectorOptions options) throws JobFileException {
    if (options.hasUnusedParameter(STARTUP_MILLIS)) {
      return SourcePlan.EARLIEST;
    }
    String text = options.getText(STARTUP_MILLIS);
    if (!text.matches("[0-9]{1,15}")) {
      throw options.createValueError(STARTUP_MILLIS, "epoch milliseconds");
    }
    return Long.parseLong(text);
  }
}
