package dev.braid.benchmarks;

import dev.braid.benchmarks.engine.EngineKind;
import dev.braid.benchmarks.engine.EngineOptions.Goal;
import dev.braid.cli.CommandException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that select and configure the engines. */
final class EngineSelection {
  private static final List<String> ONLY_BRAID = List.of("braid");

  @Option(
      names = "--engines",
      paramLabel = "NAME",
      split = ",",
      description =
          "The engines in order, or all: braid (the default), flink-heap, flink-rocksdb, flink-sql"
              + " (throughput only) and streams.")
  private List<String> names = ONLY_BRAID;

  @Option(
      names = "--peer-setting",
      paramLabel = "NAME=VALUE",
      description = "Overrides a tuned setting of Flink or Kafka Streams.")
  private Map<String, String> peerSettings = new LinkedHashMap<>();

  boolean hasPeers() {
    return !names.equals(ONLY_BRAID);
  }

  Map<String, String> getPeerSettings() {
    return peerSettings;
  }

  /** Flink's SQL job does not report its tasks, so the paths of its events are unknown. */
  List<EngineKind> listKinds(Goal goal) {
    List<EngineKind> supportedKinds =
        Arrays.stream(EngineKind.values())
            .filter(kind -> kind != EngineKind.FLINK_SQL || goal == Goal.THROUGHPUT)
            .toList();
    if (names.equals(List.of("all"))) {
      return supportedKinds;
    }
    List<String> supportedNames = supportedKinds.stream().map(EnumConverter::formatName).toList();
    for (String name : names) {
      if (!supportedNames.contains(name)) {
        throw new CommandException(
            "--engines has '%s', but the %s benchmark runs %s"
                .formatted(name, EnumConverter.formatName(goal), supportedNames));
      }
    }
    return names.stream().map(new EnumConverter<>(EngineKind.class)::convert).toList();
  }
}
