package dev.braid.core.plan;

/** The Kafka topic that a job reads. */
public record SourcePlan(String name, String bootstrapServers, String topic) {}
