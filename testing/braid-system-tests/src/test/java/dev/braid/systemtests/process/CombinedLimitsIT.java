package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Long keys, wide rows, 1,440 windows for an event, the longest arrays and large records in one
 * job. It has a backlog, held owners and many readers, on heaps that are smaller than its state.
 */
class CombinedLimitsIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --partitions 4 --worker-memory 256m --worker-threads 1");

  private static final String JOB = "limits";
  private static final String JOB_FORMAT =
      """
      CREATE SOURCE events (ts TIMESTAMP, shop VARCHAR, seller VARCHAR, item VARCHAR, note VARCHAR,
        cents BIGINT, tags ARRAY<VARCHAR>)
      WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW sellers AS SELECT seller, SUM(cents) AS cents FROM events GROUP BY seller;
      CREATE MATERIALIZED VIEW top_sellers AS SELECT * FROM sellers ORDER BY cents DESC LIMIT 120;
      CREATE MATERIALIZED VIEW items DISTRIBUTED BY (shop) AS
      SELECT shop, item, SUM(cents) AS cents, MAX(note) AS note FROM events GROUP BY shop, item;
      CREATE MATERIALIZED VIEW top_items AS SELECT * FROM items ORDER BY cents DESC LIMIT 1000;
      CREATE MATERIALIZED VIEW seconds AS SELECT shop, MAX(note) AS note
      FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY shop, window_start;
      CREATE MATERIALIZED VIEW days AS SELECT shop, SUM(cents) AS cents
      FROM HOP(events, ts, INTERVAL '1' MINUTE, INTERVAL '1' DAY) GROUP BY shop, window_start;
      CREATE MATERIALIZED VIEW brands AS SELECT tag, CASE %s END AS brand, COUNT(*) AS n
      FROM events CROSS JOIN UNNEST(tags) AS tag GROUP BY 1, 2;
      CREATE SINK seller_results FROM sellers
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'sellers');
      CREATE SINK item_results FROM items
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'items');
      """;

  private static final int PARTITION_COUNT = 4;
  private static final int WINDOW_COUNT = 10_000;
  private static final int EVENT_COUNT = 12_000;
  private static final int MAX_TAG_COUNT = 10_000;
  private static final int READER_COUNT = 24;
  private static final long START_MILLIS = 1_799_000_000_000L;
  private static final String UNTIL = Long.toString(START_MILLIS + 1000L * (WINDOW_COUNT - 1));
  private static final String SELLER_SUFFIX = "s".repeat(16_000);
  private static final String NOTE = "n".repeat(5_800);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final BraidClient client = CLUSTER.openNodes().openClient();
  private final Random random = new Random(1);
  private final Map<String, Long> centsBySeller = new HashMap<>();
  private long tagCount;

  @Test
  void noWorkerEndsAndTheJobCatchesUp() throws Exception {
    sendEvents(0, EVENT_COUNT / 2);
    submitJob();
    AtomicBoolean isFinished = new AtomicBoolean();
    ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT);
    List<Future<?>> readers = new ArrayList<>();
    try {
      for (int index = 0; index < READER_COUNT; index++) {
        BraidClient worker = CLUSTER.openWorkerClients().get(index % 2);
        Random readerRandom = new Random(index);
        readers.add(executor.submit(() -> sendReads(worker, readerRandom, isFinished)));
      }
      for (String owner : List.of("aggregate-sellers-0", "aggregate-items-1")) {
        repeatUntilAnswered(() -> client.restartTask(JOB, owner, Duration.ofSeconds(10)));
      }
      sendEvents(EVENT_COUNT / 2, EVENT_COUNT);
      waitUntilComplete(Instant.now());
    } finally {
      isFinished.set(true);
      executor.shutdown();
    }
    for (Future<?> reader : readers) {
      reader.get();
    }

    assertThat(sumVersions("sellers")).isEqualTo(EVENT_COUNT);
    assertThat(sumVersions("items")).isEqualTo(EVENT_COUNT);
    assertThat(sumVersions("days")).isEqualTo(1_440L * EVENT_COUNT);
    assertThat(sumVersions("brands")).isEqualTo(tagCount);
    assertThat(repeatUntilAnswered(() -> readMerge(client, "shop-0")).at("/row/version").asInt())
        .isEqualTo(WINDOW_COUNT);
    Polling.waitUntilAsserted(
        () -> {
          JsonNode top = repeatUntilAnswered(() -> client.getTop(JOB, "top_sellers", 1, null));
          assertThat(top.at("/rows/0/cents").asLong())
              .isEqualTo(Collections.max(centsBySeller.values()));
        });
    Polling.waitUntilCount(
        "sellers in their topic",
        centsBySeller.size(),
        () -> topics.readLastValues("sellers").size());
    checkWorkers();
  }

  private void submitJob() throws Exception {
    String branches =
        IntStream.range(0, 200)
            .mapToObj("WHEN item || tag ILIKE '%%brand %1$d%%' THEN %1$d"::formatted)
            .collect(Collectors.joining(" "));
    BraidScript braid = CLUSTER.getScript();
    Files.writeString(braid.directory().resolve(JOB + ".sql"), JOB_FORMAT.formatted(branches));
    braid.runCommand("submit", JOB + ".sql", "--parallelism", "4").expectSuccess();
    assertThat(repeatUntilAnswered(() -> client.listTasks(JOB))).hasSizeGreaterThan(40);
  }

  private void sendEvents(int fromIndex, int toIndex) throws Exception {
    topics.sendCompressedValues(
        "events", PARTITION_COUNT, toIndex - fromIndex, index -> createEvent(fromIndex + index));
  }

  /** The first shop gets one event in each window. Half of the sellers have long names. */
  private String createEvent(int index) {
    int sellerNumber = random.nextInt(1 + random.nextInt(EVENT_COUNT));
    String seller = sellerNumber + (sellerNumber % 2 == 0 ? SELLER_SUFFIX : "");
    long cents = random.nextLong(-1_000, 100_000);
    int eventTagCount = index % 2_001 == 1_000 ? MAX_TAG_COUNT : random.nextInt(2);
    centsBySeller.merge(seller, cents, Long::sum);
    tagCount += eventTagCount;
    return """
        {"ts":%d,"shop":"shop-%d","seller":"%s","item":"item-%d","note":"%s","cents":%d,"tags":[%s],\
        "padding":"%s"}"""
        .formatted(
            START_MILLIS + 1000L * (index % WINDOW_COUNT),
            index / WINDOW_COUNT,
            seller,
            index,
            NOTE,
            cents,
            IntStream.range(0, eventTagCount)
                .mapToObj(tag -> "\"t" + random.nextInt(MAX_TAG_COUNT) + "\"")
                .collect(Collectors.joining(",")),
            "p".repeat(index % 2_001 == 2_000 ? 15 << 20 : 0));
  }

  private static void sendReads(BraidClient worker, Random random, AtomicBoolean isFinished) {
    while (!isFinished.get()) {
      try {
        sendRead(worker, random);
      } catch (CommandException refusal) {
        // A held owner or a full area refuses reads, and checkWorkers finds an ended worker.
      }
    }
  }

  private static void sendRead(BraidClient worker, Random random) {
    String shop = "shop-" + random.nextInt(2);
    switch (random.nextInt(7)) {
      case 0 -> worker.getTop(JOB, "top_sellers", null, null);
      case 1 -> worker.getTop(JOB, "top_items", null, null);
      case 2 ->
          worker.getPrefix(JOB, "items", List.of(shop), Map.of("order_by", "cents", "limit", 1000));
      case 3 -> worker.getPrefix(JOB, "items", List.of(shop), Map.of("limit", 10_000));
      case 4 -> readMerge(worker, shop);
      case 5 -> worker.exportPage(JOB, "sellers", null);
      default ->
          worker.getRows(
              JOB,
              "items",
              random
                  .ints(10_000, 0, EVENT_COUNT)
                  .mapToObj(item -> List.of(shop, "item-" + item))
                  .toList(),
              READ_TIMEOUT);
    }
  }

  private static JsonNode readMerge(BraidClient worker, String shop) {
    return worker.getWindows(
        JOB, "seconds", List.of(shop), WINDOW_COUNT, UNTIL, true, READ_TIMEOUT);
  }

  /** The timeout starts again whenever the tasks have applied further deltas. */
  private void waitUntilComplete(Instant time) {
    while (!isCompleteThrough(time)) {
      long previousCount = countDeltas();
      Polling.waitUntilAsserted(
          () ->
              assertThat(isCompleteThrough(time) || countDeltas() > previousCount)
                  .as("the job makes progress")
                  .isTrue());
    }
  }

  private boolean isCompleteThrough(Instant time) {
    JsonNode completeThrough =
        repeatUntilAnswered(() -> client.getJob(JOB)).get("complete_through");
    return completeThrough.isTextual() && Instant.parse(completeThrough.asText()).isAfter(time);
  }

  private long countDeltas() {
    List<TaskInfo> tasks = repeatUntilAnswered(() -> client.listTasks(JOB));
    return tasks.stream()
        .mapToLong(task -> task.metrics().getOrDefault("deltas_applied", 0L))
        .sum();
  }

  private long sumVersions(String view) {
    long versionSum = 0;
    String nextCursor = null;
    do {
      String cursor = nextCursor;
      JsonNode page = repeatUntilAnswered(() -> client.exportRows(JOB, view, cursor));
      for (JsonNode row : page.get("rows")) {
        versionSum += row.get("version").asLong();
      }
      nextCursor = page.get("next_cursor").textValue();
    } while (nextCursor != null);
    return versionSum;
  }

  private static <T> T repeatUntilAnswered(Supplier<T> request) {
    AtomicReference<T> reply = new AtomicReference<>();
    Polling.waitUntilAsserted(
        () -> {
          checkWorkers();
          try {
            reply.set(request.get());
          } catch (CommandException refusal) {
            throw new AssertionError(refusal);
          }
        });
    return reply.get();
  }

  /** Its exception ends a wait at once. */
  private static void checkWorkers() {
    if (CLUSTER.openWorkerClients().size() < 2) {
      throw new IllegalStateException("a worker has ended; see " + CLUSTER.getDirectory());
    }
  }
}
