package dev.braid.connectors.kafka.result;

import org.apache.kafka.common.KafkaException;

/** A transaction without a marker keeps consumers from reading the rest of a result partition. */
final class BlockedPartitionException extends KafkaException {
  BlockedPartitionException(String partitionDescription, long stableOffset) {
    super(
        "An open transaction blocks %s at offset %d".formatted(partitionDescription, stableOffset));
  }
}
