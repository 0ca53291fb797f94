import com.fasterxml.jackson.databind.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/**
 * Produces events until a stop file exists, and checks HTTP reads, exports and the result topic.
 * The events of each key and partition are numbered from 1, so each row can be verified alone.
 */
public class Workload {
  static final int PARTITION_COUNT = 4, TRACKED_KEY_COUNT = 4000;
  static final ObjectMapper JSON = new ObjectMapper();
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final Map<String, AtomicLong> violations = new ConcurrentHashMap<>();

  /** Acknowledged counts of the tracked keys by wall time. Only tracked keys become hot. */
  static final ConcurrentSkipListMap<Long, int[]> acknowledgedByTime =
      new ConcurrentSkipListMap<>();

  static final AtomicIntegerArray acknowledged = new AtomicIntegerArray(TRACKED_KEY_COUNT);
  static final AtomicLong readRowCount = new AtomicLong(),
      topicRowCount = new AtomicLong(),
      exportCount = new AtomicLong();
  static AtomicIntegerArray sent, httpCounts, topicCounts;
  static String[] urls;
  static String keyPadding, textPadding;
  static int keyCount;
  static volatile int[] hotKeys = {0, 1, 2};

  static void report(String kind, String detail) {
    if (violations.computeIfAbsent(kind, k -> new AtomicLong()).incrementAndGet() <= 4) {
      System.out.println(
          Instant.now() + " VIOLATION " + kind + ": " + detail.replaceAll("x{9,}", "x"));
    }
  }

  static String formatKey(int key) {
    return key + "-" + keyPadding;
  }

  static int parseKey(String text) {
    return Integer.parseInt(text.substring(0, text.indexOf('-')));
  }

  static int[] verifyRow(String origin, int key, JsonNode row) {
    int[] counts = new int[PARTITION_COUNT];
    long total = 0, expectedSum = 0, expectedMaximum = 0;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int count = counts[partition] = row.get("c" + partition).asInt();
      total += count;
      expectedSum += count * (count + 1L) / 2;
      expectedMaximum = Math.max(expectedMaximum, count);
      if (count > sent.get(key * PARTITION_COUNT + partition))
        report(origin + " overcount", row.toString());
    }
    long sum = row.get("total").asLong(), maximum = row.get("maximum").asLong();
    boolean isPrefix = key >= TRACKED_KEY_COUNT || origin.equals("final");
    if (total != row.get("version").asLong()
        || sum < expectedSum
        || (isPrefix && (sum != expectedSum || maximum != expectedMaximum))
        || !row.get("last_text").asText().equals(maximum + textPadding)) {
      report(origin + " wrong row", row.toString());
    }
    JsonNode time = row.get("complete_through");
    if (key < TRACKED_KEY_COUNT && time != null && !time.isNull()) {
      var entry = acknowledgedByTime.lowerEntry(Instant.parse(time.asText()).toEpochMilli());
      if (entry != null && entry.getValue()[key] > total)
        report(origin + " incomplete", entry.getValue()[key] + " acknowledged, " + row);
    }
    return counts;
  }

  static int getPublishedCount(int index) {
    return Math.max(httpCounts.get(index), topicCounts.get(index));
  }

  static JsonNode sendRequest(String url, String path, String body) {
    try {
      var builder =
          HttpRequest.newBuilder(URI.create(url + "/v1/jobs/job" + path))
              .timeout(Duration.ofSeconds(20));
      if (body != null) builder.POST(HttpRequest.BodyPublishers.ofString(body));
      var response = HTTP.send(builder.build(), HttpResponse.BodyHandlers.ofByteArray());
      return response.statusCode() == 200 ? JSON.readTree(response.body()) : null;
    } catch (Exception failure) {
      return null;
    }
  }

  static void pollRows(String url) throws Exception {
    for (Random random = new Random(); ; Thread.sleep(60)) {
      int[] keys = new int[60], floors = new int[keys.length * PARTITION_COUNT], hot = hotKeys;
      StringJoiner body = new StringJoiner("\",\"", "{\"timeout_ms\":200,\"keys\":[\"", "\"]}");
      for (int index = 0; index < keys.length; index++) {
        keys[index] =
            index < hot.length
                ? hot[index]
                : random.nextInt(index < 45 ? TRACKED_KEY_COUNT : keyCount);
        body.add(formatKey(keys[index]));
        for (int p = 0; p < PARTITION_COUNT; p++)
          floors[index * PARTITION_COUNT + p] =
              getPublishedCount(keys[index] * PARTITION_COUNT + p);
      }
      JsonNode reply = sendRequest(url, "/views/totals/batch-get", body.toString());
      for (int index = 0; reply != null && index < keys.length; index++) {
        JsonNode result = reply.get("results").get(index);
        String status = result.get("status").asText();
        if (status.equals("unavailable")) continue;
        readRowCount.incrementAndGet();
        int[] counts =
            status.equals("ok")
                ? verifyRow("read", keys[index], result.get("row"))
                : new int[PARTITION_COUNT];
        for (int p = 0; p < PARTITION_COUNT; p++) {
          if (counts[p] < floors[index * PARTITION_COUNT + p])
            report(
                "read regression",
                url + " c" + p + " was " + floors[index * PARTITION_COUNT + p] + ": " + result);
          httpCounts.accumulateAndGet(keys[index] * PARTITION_COUNT + p, counts[p], Math::max);
        }
      }
    }
  }

  static void verifyExport(String origin, long pageDelayMillis, long deadlineMillis)
      throws Exception {
    int[] floors = new int[sent.length()];
    Arrays.setAll(
        floors, index -> origin.equals("final") ? sent.get(index) : getPublishedCount(index));
    BitSet seen = new BitSet();
    for (String cursor = ""; cursor != null; Thread.sleep(pageDelayMillis)) {
      if (System.currentTimeMillis() > deadlineMillis) {
        report(origin + " timeout", "cursor " + cursor);
        return;
      }
      JsonNode page =
          sendRequest(
              urls[new Random().nextInt(urls.length)],
              "/views/totals/export?limit=5000" + (cursor.isEmpty() ? "" : "&cursor=" + cursor),
              null);
      if (page == null) continue;
      for (JsonNode row : page.get("rows")) {
        int key = parseKey(row.get("k").asText());
        if (seen.get(key)) report(origin + " duplicate", row.toString());
        seen.set(key);
        int[] counts = verifyRow(origin, key, row);
        for (int p = 0; p < PARTITION_COUNT; p++) {
          if (counts[p] < floors[key * PARTITION_COUNT + p])
            report(
                origin + " undercount",
                "c" + p + " expected " + floors[key * PARTITION_COUNT + p] + ": " + row);
          httpCounts.accumulateAndGet(key * PARTITION_COUNT + p, counts[p], Math::max);
        }
      }
      cursor = page.get("next_cursor").isNull() ? null : page.get("next_cursor").asText();
    }
    for (int index = 0; index < floors.length; index++) {
      if (floors[index] > 0 && !seen.get(index / PARTITION_COUNT))
        report(origin + " missing key", "" + index / PARTITION_COUNT);
    }
    exportCount.incrementAndGet();
  }

  static void consumeTopic(String kafka) throws Exception {
    var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                kafka,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "max.poll.records",
                5000),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.assign(
        consumer.partitionsFor("results").stream()
            .map(info -> new TopicPartition("results", info.partition()))
            .toList());
    consumer.seekToBeginning(consumer.assignment());
    while (true) {
      for (var record : consumer.poll(Duration.ofSeconds(1))) {
        JsonNode row = JSON.readTree(record.value());
        int key = parseKey(row.get("k").asText()), growth = 0;
        int[] counts = verifyRow("topic", key, row);
        for (int p = 0; p < PARTITION_COUNT; p++) {
          int previous = topicCounts.getAndSet(key * PARTITION_COUNT + p, counts[p]);
          if (counts[p] < previous)
            report("topic regression", "c" + p + " was " + previous + ": " + row);
          growth += counts[p] - previous;
        }
        if (growth == 0)
          report("topic duplicate", record.partition() + "@" + record.offset() + " " + row);
        topicRowCount.incrementAndGet();
      }
    }
  }

  /** Deletes the input below the job's committed offsets, which no recovery may need. */
  static void deleteCheckpointedInput(String kafka) throws Exception {
    var admin =
        org.apache.kafka.clients.admin.Admin.create(
            Map.<String, Object>of("bootstrap.servers", kafka));
    JsonNode status = null;
    while (status == null) status = sendRequest(urls[0], "", null);
    for (; ; Thread.sleep(1000)) {
      var limits = new HashMap<TopicPartition, org.apache.kafka.clients.admin.RecordsToDelete>();
      admin
          .listConsumerGroupOffsets(status.get("consumer_group").asText())
          .partitionsToOffsetAndMetadata()
          .get()
          .forEach(
              (partition, offset) ->
                  limits.put(
                      partition,
                      org.apache.kafka.clients.admin.RecordsToDelete.beforeOffset(
                          offset.offset())));
      admin.deleteRecords(limits).all().get();
    }
  }

  interface Action {
    void run() throws Exception;
  }

  static void startThread(Action action) {
    Thread thread =
        new Thread(
            () -> {
              try {
                action.run();
              } catch (Throwable failure) {
                failure.printStackTrace();
                Runtime.getRuntime().halt(2);
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * Arguments: kafka urls stopFile rate keyCount keyBytes textBytes hotPercent hasSink
   * deletesInput.
   */
  public static void main(String[] arguments) throws Exception {
    urls = arguments[1].split(",");
    Path stopFile = Path.of(arguments[2]);
    int rate = Integer.parseInt(arguments[3]), hotPercent = Integer.parseInt(arguments[7]);
    keyCount = Integer.parseInt(arguments[4]);
    keyPadding = "x".repeat(Integer.parseInt(arguments[5]));
    textPadding = "x".repeat(Integer.parseInt(arguments[6]));
    boolean hasSink = Boolean.parseBoolean(arguments[8]);
    sent = new AtomicIntegerArray(keyCount * PARTITION_COUNT);
    httpCounts = new AtomicIntegerArray(sent.length());
    topicCounts = new AtomicIntegerArray(sent.length());
    for (String url : urls) startThread(() -> pollRows(url));
    if (Boolean.parseBoolean(arguments[9]))
      startThread(() -> deleteCheckpointedInput(arguments[0]));
    if (hasSink) startThread(() -> consumeTopic(arguments[0]));
    startThread(
        () -> {
          while (!Files.exists(stopFile)) verifyExport("export", 300, Long.MAX_VALUE);
        });
    startThread(
        () -> {
          for (; ; Thread.sleep(100)) {
            int[] counts = new int[TRACKED_KEY_COUNT];
            Arrays.setAll(counts, acknowledged::get);
            acknowledgedByTime.put(System.currentTimeMillis() + 1, counts);
          }
        });
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                arguments[0],
                "compression.type",
                "zstd",
                "linger.ms",
                10,
                "batch.size",
                262144,
                "delivery.timeout.ms",
                600000,
                "max.block.ms",
                600000),
            new StringSerializer(),
            new StringSerializer());
    Random random = new Random(1);
    long eventCount = 0;
    for (long startNanos = System.nanoTime(); !Files.exists(stopFile); Thread.sleep(5)) {
      for (long limit =
              Math.min(eventCount + 20000, (long) ((System.nanoTime() - startNanos) / 1e9 * rate));
          eventCount < limit;
          eventCount++) {
        if (eventCount % 20000 == 0)
          hotKeys = random.ints(3, 0, random.nextBoolean() ? 50 : TRACKED_KEY_COUNT).toArray();
        int key =
            random.nextInt(100) < hotPercent
                ? hotKeys[random.nextInt(3)]
                : random.nextInt(random.nextInt(10) == 0 ? 2 * TRACKED_KEY_COUNT : keyCount);
        int partition = random.nextInt(PARTITION_COUNT),
            number = sent.incrementAndGet(key * PARTITION_COUNT + partition);
        String value =
            "{\"k\":\""
                + formatKey(key)
                + "\",\"p\":"
                + partition
                + ",\"n\":"
                + number
                + ",\"t\":\""
                + number
                + textPadding
                + "\"}";
        producer.send(
            new ProducerRecord<>("events", partition, null, value),
            (metadata, failure) -> {
              if (failure != null) {
                failure.printStackTrace();
                Runtime.getRuntime().halt(2);
              }
              if (key < TRACKED_KEY_COUNT) acknowledged.incrementAndGet(key);
            });
      }
    }
    producer.close();
    Instant endTime = Instant.now();
    long deadlineMillis = endTime.toEpochMilli() + 150_000;
    for (JsonNode status; ; Thread.sleep(500)) {
      status = sendRequest(urls[random.nextInt(urls.length)], "", null);
      if (status != null
          && status.get("state").asText().equals("running")
          && !status.get("complete_through").isNull()
          && Instant.parse(status.get("complete_through").asText()).isAfter(endTime)) break;
      if (System.currentTimeMillis() > deadlineMillis) {
        report(
            "no convergence",
            status == null
                ? "no status"
                : status.get("state") + " " + status.get("problems") + status.get("failures"));
        break;
      }
    }
    System.out.println(
        "the wait for convergence took "
            + Duration.between(endTime, Instant.now()).toSeconds()
            + " s");
    verifyExport("final", 1, System.currentTimeMillis() + 90_000);
    while (hasSink) {
      int[] stale =
          java.util.stream.IntStream.range(0, sent.length())
              .filter(index -> sent.get(index) != topicCounts.get(index))
              .toArray();
      if (stale.length == 0) break;
      if (System.currentTimeMillis() > deadlineMillis) {
        report(
            "topic stale",
            stale.length + " counters, such as of key " + stale[0] / PARTITION_COUNT);
        break;
      }
      Thread.sleep(1000);
    }
    System.out.printf(
        "%d events, %d rows read, %d topic rows, %d exports, violations %s%n",
        eventCount, readRowCount.get(), topicRowCount.get(), exportCount.get(), violations);
    Runtime.getRuntime().halt(violations.isEmpty() ? 0 : 1);
  }
}
