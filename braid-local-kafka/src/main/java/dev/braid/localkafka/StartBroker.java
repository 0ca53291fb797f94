package dev.braid.localkafka;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Starts one broker of a test cluster whose brokers run on separate machines. */
public final class StartBroker {
  private static final int PORT = 9092;
  private static final int CONTROLLER_PORT = 9093;

  private StartBroker() {}

  /** Returns once the process has started, without waiting for the other brokers. */
  public static void main(String[] arguments) throws IOException {
    KafkaBroker broker;
    try {
      broker = parseArguments(List.of(arguments));
    } catch (IllegalArgumentException invalid) {
      System.err.println(invalid.getMessage());
      System.exit(2);
      return;
    }
    broker.start(parseOverrides(List.of(arguments)));
  }

  static Map<String, String> parseOverrides(List<String> arguments) {
    Map<String, String> overrides = new HashMap<>();
    arguments.stream()
        .skip(3)
        .map(setting -> setting.split("=", 2))
        .forEach(parts -> overrides.put(parts[0], parts[1]));
    return overrides;
  }

  static KafkaBroker parseArguments(List<String> arguments) {
    if (arguments.size() < 3
        || !arguments.stream().skip(3).allMatch(setting -> setting.contains("="))) {
      throw new IllegalArgumentException(
          "Expected the arguments DIRECTORY HOST ALL_HOSTS [SETTING=VALUE]..., but got "
              + arguments);
    }
    List<String> hosts = Arrays.asList(arguments.get(2).split(",", -1));
    int nodeId = hosts.indexOf(arguments.get(1));
    if (nodeId < 0) {
      throw new IllegalArgumentException(
          "HOST '" + arguments.get(1) + "' is not in ALL_HOSTS " + hosts);
    }
    return new KafkaBroker(
        Path.of(arguments.get(0)),
        hosts.stream().map(host -> new BrokerAddress(host, PORT, CONTROLLER_PORT)).toList(),
        nodeId,
        BrokerRelease.BUNDLED);
  }
}
