package dev.braid.peers.common;

import java.io.IOException;
import java.io.Reader;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/**
 * The properties file with which the benchmark describes one job. Names that start with {@code
 * job.} are read here, and all others are the engine's own.
 *
 * @param parallelism the number of tasks of each stage, and of partitions of each topic
 * @param maxPartialRowCount the items that a source sums before it sends them
 * @param maxFinalRowCount the keys that an aggregate task sums before it publishes them
 */
public record JobSettings(
    String name,
    String kafka,
    String inputTopic,
    String sellerTopic,
    String itemTopic,
    KeyFormat keyFormat,
    int parallelism,
    int maxPartialRowCount,
    int maxFinalRowCount,
    Map<String, String> properties)
    implements Serializable {

  public static JobSettings readSettings(Path file) throws IOException {
    Properties loaded = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      loaded.load(reader);
    }
    Map<String, String> properties = new TreeMap<>();
    loaded.stringPropertyNames().forEach(name -> properties.put(name, loaded.getProperty(name)));
    return new JobSettings(
        getProperty(properties, "job.name"),
        getProperty(properties, "job.kafka"),
        getProperty(properties, "job.topic.input"),
        getProperty(properties, "job.topic.sellers"),
        getProperty(properties, "job.topic.items"),
        KeyFormat.valueOf(getProperty(properties, "job.key-format")),
        Integer.parseInt(getProperty(properties, "job.parallelism")),
        getRowCount(properties, "job.partial-rows"),
        getRowCount(properties, "job.final-rows"),
        properties);
  }

  public String getTopic(CounterView view) {
    return view == CounterView.SELLERS ? sellerTopic : itemTopic;
  }

  public String getProperty(String propertyName) {
    return getProperty(properties, propertyName);
  }

  /** Returns the properties whose names start with {@code prefix}, without it. */
  public Map<String, String> selectProperties(String prefix) {
    Map<String, String> selected = new TreeMap<>();
    properties.forEach(
        (propertyName, value) -> {
          if (propertyName.startsWith(prefix)) {
            selected.put(propertyName.substring(prefix.length()), value);
          }
        });
    return selected;
  }

  private static int getRowCount(Map<String, String> properties, String name) {
    int rowCount = Integer.parseInt(getProperty(properties, name));
    int maxRowCount = CounterTable.MAX_ROW_COUNT / 2;
    if (rowCount < 1 || rowCount > maxRowCount) {
      throw new IllegalArgumentException(
          "%s is %d, but must be from 1 to %d".formatted(name, rowCount, maxRowCount));
    }
    return rowCount;
  }

  private static String getProperty(Map<String, String> properties, String name) {
    String value = properties.get(name);
    if (value == null) {
      throw new IllegalArgumentException("the job's settings lack the property " + name);
    }
    return value;
  }
}
