package dev.braid.benchmarks.soak;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Deadline;
import dev.braid.cli.Json;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultConsumers;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Compares one view's result topic, and its rows over HTTP, with the events that were sent. */
record SoakVerifier(LocalCluster cluster, SoakView view, SoakLog log) {
  private static final int MAX_POLL_RECORDS = 10_000;
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(5);

  /** Reads the result topic until the thread is interrupted, and checks that versions rise (P2). */
  void followTopic() throws IOException {
    try (KafkaConsumer<byte[], byte[]> consumer =
        ResultConsumers.createConsumer(
            cluster.readManifest().kafka(), "earliest", MAX_POLL_RECORDS)) {
      consumer.assign(
          consumer.partitionsFor(view.topic()).stream()
              .map(partition -> new TopicPartition(view.topic(), partition.partition()))
              .toList());
      while (!Thread.currentThread().isInterrupted()) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
          JsonNode row = Json.MAPPER.readTree(record.value());
          if (!view.published().replaceRow(view.parseKeyNumber(row), row)) {
            log.reportViolation("a version in %s did not rise: %s".formatted(view.topic(), row));
          }
        }
      }
    }
  }

  /** Compares every key in the topic and in an export (P1). The input must have ended. */
  void verifyRows() {
    compareRows(view.published(), "in " + view.topic());
    BraidClient client = cluster.openClient();
    RowChecksums exported = new RowChecksums(view.expected().getKeyCount());
    String cursor = null;
    do {
      JsonNode page = getPage(client, cursor);
      for (JsonNode row : page.path("rows")) {
        if (!exported.replaceRow(view.parseKeyNumber(row), row)) {
          log.reportViolation("the export repeats " + row);
        }
      }
      cursor = page.path("next_cursor").textValue();
    } while (cursor != null);
    compareRows(exported, "of " + view.name() + " over HTTP");
  }

  private JsonNode getPage(BraidClient client, @Nullable String cursor) {
    Deadline deadline = new Deadline(PAGE_TIMEOUT);
    while (true) {
      try {
        return client.exportRows(PollenfeedJob.NAME, view.name(), cursor);
      } catch (ApiException failure) {
        if (!deadline.waitForRetry()) {
          throw failure;
        }
      }
    }
  }

  private void compareRows(RowChecksums actual, String description) {
    long wrongCount = view.expected().countDifferences(actual);
    String result =
        "%d of %d rows %s are wrong"
            .formatted(wrongCount, view.expected().countRows(), description);
    if (wrongCount > 0) {
      log.reportViolation(result);
    } else {
      log.printLine(result);
    }
  }
}
