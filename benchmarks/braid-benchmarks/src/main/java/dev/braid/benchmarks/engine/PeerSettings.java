package dev.braid.benchmarks.engine;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;

/** A peer's settings: those that the benchmark derives, then its tuned ones, then the user's. */
final class PeerSettings {
  private final Map<String, String> values = new TreeMap<>();

  /** Reads the resources with {@code names}, of which later ones override earlier ones. */
  PeerSettings(List<String> names, Map<String, String> overrides) throws IOException {
    for (String name : names) {
      Properties properties = new Properties();
      try (InputStream input = PeerSettings.class.getResourceAsStream(name + ".properties")) {
        properties.load(Objects.requireNonNull(input, name));
      }
      properties.stringPropertyNames().forEach(key -> values.put(key, properties.getProperty(key)));
    }
    values.putAll(overrides);
  }

  String getValue(String name) {
    return Objects.requireNonNull(values.get(name), name);
  }

  List<String> listWords(String name) {
    return List.of(getValue(name).split(" +"));
  }

  /** Sets a value for which neither a resource nor the user has one. */
  void addDefault(String name, Object value) {
    values.putIfAbsent(name, value.toString());
  }

  /** Writes the settings as Java properties, overridden by {@code jobValues}. */
  void writeProperties(Path file, Map<String, String> jobValues) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    properties.putAll(jobValues);
    try (OutputStream output = Files.newOutputStream(file)) {
      properties.store(output, null);
    }
  }

  void writeYaml(Path file) throws IOException {
    Files.write(
        file,
        values.entrySet().stream()
            .map(entry -> "%s: '%s'".formatted(entry.getKey(), entry.getValue().replace("'", "''")))
            .toList());
  }
}
