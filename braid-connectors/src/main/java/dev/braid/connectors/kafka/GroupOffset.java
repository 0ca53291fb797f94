package dev.braid.connectors.kafka;

/** A consumer group's last commit for one partition. */
public record GroupOffset(long offset, String metadata) {}
