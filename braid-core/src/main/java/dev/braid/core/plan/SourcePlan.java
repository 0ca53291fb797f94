package dev.braid.core.plan;

import java.util.List;

/**
 * The Kafka topic that a job reads.
 *
 * @param strictTypes true if an integer in a VARCHAR column, or a string in a BIGINT column,
 *     rejects the record instead of being converted
 */
public record SourcePlan(
    String name,
    String bootstrapServers,
    String topic,
    List<SourceColumn> columns,
    boolean strictTypes) {
  public SourcePlan {
    columns = List.copyOf(columns);
  }
}
