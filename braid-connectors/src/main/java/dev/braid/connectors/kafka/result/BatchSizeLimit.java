package dev.braid.connectors.kafka.result;

import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.connector.RecordSizeLimit;
import java.util.OptionalInt;

/**
 * The limit on a batch. A broker checks {@code max.message.bytes} after the sink's or its own
 * compression, which enlarges incompressible data.
 *
 * @param hasCompressionMargin whether the limit reserves space for that growth
 */
record BatchSizeLimit(TopicSettings settings, boolean hasCompressionMargin) {
  /** Exceeds the frame header and trailer of every codec. */
  private static final int MARGIN_BYTES = 64;

  /** Snappy grows most: by 1 byte in 65, and by 10 bytes for each block of 32 KiB. */
  private static final int MARGIN_DIVISOR = 60;

  int getMaxBatchBytes() {
    return hasCompressionMargin
        ? (int)
            (Math.max(0L, settings.maxBatchBytes() - MARGIN_BYTES)
                * MARGIN_DIVISOR
                / (MARGIN_DIVISOR + 1))
        : settings.maxBatchBytes();
  }

  RecordSizeLimit createRecordLimit() {
    RecordSizeLimit limit = BatchEncoder.createSizeLimit(getMaxBatchBytes());
    if (!hasCompressionMargin) {
      return limit;
    }
    return (keyLength, valueLength) -> {
      OptionalInt batchBytes = limit.findRequiredBytes(keyLength, valueLength);
      return batchBytes.isEmpty() ? batchBytes : OptionalInt.of(addMargin(batchBytes.getAsInt()));
    };
  }

  private static int addMargin(int batchBytes) {
    return batchBytes + (batchBytes + MARGIN_DIVISOR - 1) / MARGIN_DIVISOR + MARGIN_BYTES;
  }
}
