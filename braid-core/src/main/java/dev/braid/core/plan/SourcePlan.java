package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka topics that a job reads.
 *
 * @param topic their names, joined by {@link #TOPIC_SEPARATOR}
 * @param strictTypes true if strings and numbers are not converted into each other, names match
 *     only in their declared letter case, and every failure rejects its record for all views
 * @param startMillis reading starts at each partition's first record with at least this Kafka
 *     timestamp, or at {@link #EARLIEST} or {@link #LATEST}
 * @param timestampUnit the unit of epoch numbers, or null if it is detected for each number
 * @param schemaRegistryUrl has no final slash. It is null for JSON, and otherwise the format is
 *     Avro.
 */
public record SourcePlan(
    String name,
    String bootstrapServers,
    String topic,
    List<SourceColumn> columns,
    boolean strictTypes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long startMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TimestampUnit timestampUnit,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String schemaRegistryUrl) {
  public static final String TOPIC_SEPARATOR = ";";
  public static final long EARLIEST = 0;
  public static final long LATEST = Long.MAX_VALUE;

  /** Like {@link #EARLIEST}, but stated in the job file and not the default. It is never stored. */
  public static final long STATED_EARLIEST = -1;

  public SourcePlan {
    columns = List.copyOf(columns);
  }

  /** Creates a source that reads JSON. */
  public SourcePlan(
      String name,
      String bootstrapServers,
      String topic,
      List<SourceColumn> columns,
      boolean strictTypes,
      long startMillis,
      @Nullable TimestampUnit timestampUnit) {
    this(name, bootstrapServers, topic, columns, strictTypes, startMillis, timestampUnit, null);
  }

  /** Creates a source that detects the unit of each epoch number. */
  public SourcePlan(
      String name,
      String bootstrapServers,
      String topic,
      List<SourceColumn> columns,
      boolean strictTypes,
      long startMillis) {
    this(name, bootstrapServers, topic, columns, strictTypes, startMillis, null);
  }

  /** Creates a source that starts at the earliest offsets. */
  public SourcePlan(
      String name,
      String bootstrapServers,
      String topic,
      List<SourceColumn> columns,
      boolean strictTypes) {
    this(name, bootstrapServers, topic, columns, strictTypes, EARLIEST);
  }

  /** Splits the names or the ids of topics. Neither can contain the separator. */
  public static List<String> splitTopics(String joined) {
    return List.of(joined.split(TOPIC_SEPARATOR, -1));
  }

  public List<String> listTopics() {
    return splitTopics(topic);
  }

  /** Returns text such as {@code topic 'a'} or {@code topics 'a', 'b'}. */
  public String describeTopics() {
    return (listTopics().size() == 1 ? "topic '" : "topics '")
        + String.join("', '", listTopics())
        + "'";
  }

  public boolean readsAvro() {
    return schemaRegistryUrl != null;
  }

  public SourcePlan withSchemaRegistryUrl(@Nullable String url) {
    return new SourcePlan(
        name, bootstrapServers, topic, columns, strictTypes, startMillis, timestampUnit, url);
  }

  /** Takes the addresses of Kafka and of the schema registry, but never another format. */
  public SourcePlan withAddressesOf(SourcePlan other) {
    SourcePlan moved = withBootstrapServers(other.bootstrapServers);
    return readsAvro() && other.readsAvro()
        ? moved.withSchemaRegistryUrl(other.schemaRegistryUrl)
        : moved;
  }

  public SourcePlan withBootstrapServers(String servers) {
    return withTopic(servers, topic);
  }

  public SourcePlan withTopic(String servers, String newTopic) {
    return new SourcePlan(
        name,
        servers,
        newTopic,
        columns,
        strictTypes,
        startMillis,
        timestampUnit,
        schemaRegistryUrl);
  }

  public SourcePlan withColumns(List<SourceColumn> newColumns) {
    return new SourcePlan(
        name,
        bootstrapServers,
        topic,
        newColumns,
        strictTypes,
        startMillis,
        timestampUnit,
        schemaRegistryUrl);
  }

  public SourcePlan withStartMillis(long millis) {
    return new SourcePlan(
        name,
        bootstrapServers,
        topic,
        columns,
        strictTypes,
        millis,
        timestampUnit,
        schemaRegistryUrl);
  }
}
