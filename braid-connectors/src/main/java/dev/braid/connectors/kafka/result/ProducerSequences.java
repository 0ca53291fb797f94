package dev.braid.connectors.kafka.result;

import java.util.Map;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * The producer fields of one upload's record batches.
 *
 * @param firstSequences by partition, the sequence number of the first record. The default is 0.
 */
record ProducerSequences(
    ProducerIdAndEpoch producer, boolean isTransactional, Map<Integer, Integer> firstSequences) {
  /** Every transaction has a new producer epoch, so its sequence numbers start at zero. */
  static ProducerSequences ofTransaction(ProducerIdAndEpoch producer) {
    return new ProducerSequences(producer, /* isTransactional= */ true, Map.of());
  }
}
