package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * The Kafka topic that a job reads.
 *
 * @param strictTypes true if an integer in a VARCHAR column, or a string in a BIGINT column,
 *     rejects the record instead of being converted
 * @param startMillis reading starts at each partition's first record with at least this Kafka
 *     timestamp, or at {@link #EARLIEST} or {@link #LATEST}
 */
public record SourcePlan(
    String name,
    String bootstrapServers,
    String topic,
    List<SourceColumn> columns,
    boolean strictTypes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long startMillis) {
  public static final long EARLIEST = 0;
  public static final long LATEST = Long.MAX_VALUE;

  public SourcePlan {
    columns = List.copyOf(columns);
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
}
