package dev.braid.core.plan;

/**
 * A Kafka topic that receives a view's rows.
 *
 * @param view the index in {@link JobPlan#views}
 * @param commitIntervalMillis the shortest time between two rows of one key
 */
public record SinkPlan(
    String name, int view, String bootstrapServers, String topic, int commitIntervalMillis) {}
