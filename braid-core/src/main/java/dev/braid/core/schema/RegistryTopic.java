package dev.braid.core.schema;

/**
 * Where the schema ids of a topic's records are defined. A registry can have several contexts with
 * overlapping ids, and selects one by the topic's subject.
 */
public record RegistryTopic(String registryUrl, String topic) {}
