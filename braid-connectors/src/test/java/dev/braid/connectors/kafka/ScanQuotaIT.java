package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.ResultWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** It has a broker of its own, because the throttling outlasts the test. */
class ScanQuotaIT extends SingleBrokerTestBase {
  /**
   * The quota admits about 100 KB in the broker's window. It precedes the topic in Kafka's metadata
   * log, so it applies to every fetch from that topic.
   */
  @Test
  void scansABatchThatExceedsTheConsumerQuota() throws Exception {
    ResultWriterLimitsIT.setByteRate(fixture, "consumer_byte_rate", 10_000.0);
    ResultWriter writer =
        fixture.openWriter(fixture.createUncompressedResultJob(generateTopicName(), 1), 0);
    long[] startOffsets = retryUntilResult(writer::initialize);
    long[] batchOffsets = commitValues(writer, 0, List.of("x"));
    KafkaFixture.<Long>retryUntilResult(
        callback -> writer.scanRecords(startOffsets, batchOffsets, (key, value) -> {}, callback));
    long[] endOffsets = commitValues(writer, 0, List.of("x".repeat(200_000)));
    CompletableFuture<Long> scan = new CompletableFuture<>();

    writer.scanRecords(
        batchOffsets,
        endOffsets,
        (key, value) -> {},
        Callback.of(scan::complete, scan::completeExceptionally));

    expectFailure(
        "A sink cannot read back a batch that exceeds its consumer quota",
        "TimeoutException",
        () -> scan.get(15, SECONDS));
  }
}
