package dev.braid.peers.common;

/** A record of a result topic, with the same bytes as Braid's. Each task has its own partition. */
public record ResultRecord(String topic, int partition, byte[] key, byte[] value) {}
