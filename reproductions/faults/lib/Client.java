import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/**
 * Produces events to the topic "events" and consumes result topics. It takes commands on standard
 * input.
 */
public class Client {
  static String bootstrap;
  static Path directory;
  static PrintWriter acknowledgements;
  static final AtomicLong nextId = new AtomicLong(1);
  static final Map<String, Double> settings =
      new ConcurrentHashMap<>(
          Map.of(
              "rate",
              0.0,
              "partitions",
              4.0,
              "unique_share",
              0.03,
              "padding",
              0.0,
              "idle_partition",
              -1.0,
              "late_share",
              0.03,
              "transaction_ms",
              200.0,
              "large_transaction_size",
              40.0));
  static volatile boolean isStopping;
  static final List<Thread> producers = new ArrayList<>();

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    directory = Path.of(arguments[1]);
    long seed = Long.parseLong(arguments[2]);
    acknowledgements =
        new PrintWriter(Files.newBufferedWriter(directory.resolve("acknowledgements.txt")));
    Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", bootstrap));
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split(" ");
      try {
        switch (words[0]) {
          case "create" ->
              admin
                  .createTopics(
                      List.of(
                          new NewTopic(
                              words[1], Optional.of(Integer.parseInt(words[2])), Optional.empty())))
                  .all()
                  .get();
          case "grow" ->
              admin
                  .createPartitions(
                      Map.of("events", NewPartitions.increaseTo(Integer.parseInt(words[1]))))
                  .all()
                  .get();
          case "delete" -> admin.deleteTopics(List.of(words[1])).all().get();
          case "set" -> settings.put(words[1], Double.parseDouble(words[2]));
          case "produce" -> producers.add(startThread(() -> producePlain(new Random(seed))));
          case "transact" ->
              producers.add(
                  startThread(
                      () -> produceTransactions(new Random(seed + words[1].hashCode()), words[1])));
          case "consume" -> startThread(() -> consumeTopic(words[1]));
          case "stop" -> {
            isStopping = true;
            for (Thread thread : producers) thread.join();
            acknowledgements.flush();
          }
          default -> throw new IllegalArgumentException("unknown command " + words[0]);
        }
        System.out.println("ok");
      } catch (Exception failure) {
        System.out.println(failure.toString().replace('\n', ' '));
      }
    }
    System.exit(0);
  }

  static Thread startThread(Callable<?> body) {
    Thread thread =
        new Thread(
            () -> {
              try {
                body.call();
              } catch (Exception failure) {
                failure.printStackTrace();
              }
            });
    thread.start();
    return thread;
  }

  static KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    Map<String, Object> configuration =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                bootstrap,
                "acks",
                "all",
                "linger.ms",
                10,
                "compression.type",
                "lz4",
                "metadata.max.age.ms",
                2000,
                "request.timeout.ms",
                5000));
    configuration.putAll(overrides);
    return new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer());
  }

  /** One seller has 25% of the events and changes every 12 s. Partition 0 gets the most events. */
  static ProducerRecord<String, String> createEvent(Random random, long id) {
    long now = System.currentTimeMillis();
    int partitionCount = settings.get("partitions").intValue();
    int partition = random.nextInt(5) == 0 ? 0 : random.nextInt(partitionCount);
    if (partition == settings.get("idle_partition")) partition = (partition + 1) % partitionCount;
    double choice = random.nextDouble();
    String key =
        choice < 0.25
            ? "hot-" + now / 12000 % 4
            : choice < 0.25 + settings.get("unique_share")
                ? "u-"
                    + random.nextInt((int) (id / 20 + 10))
                    + "x".repeat(settings.get("padding").intValue())
                : "cold-" + random.nextInt(40);
    long time =
        random.nextDouble() < settings.get("late_share") ? now - random.nextInt(40000) : now;
    int defect = random.nextInt(1000);
    String value =
        "{\"id\":"
            + id
            + ",\"k\":\""
            + key
            + "\",\"p\":"
            + partition
            + ",\"ts\":"
            + (defect == 0 ? "null" : time)
            + ",\"f\":"
            + (random.nextLong() >>> 34)
            + (defect == 1 ? "" : "}");
    return new ProducerRecord<>("events", partition, null, value);
  }

  static Void producePlain(Random random) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      while (!isStopping) {
        for (double count = settings.get("rate") / 50; count > random.nextDouble(); count--) {
          long id = nextId.getAndIncrement(), sendTime = System.currentTimeMillis();
          producer.send(
              createEvent(random, id),
              (metadata, failure) ->
                  acknowledgements.println(
                      id
                          + " "
                          + sendTime
                          + " "
                          + System.currentTimeMillis()
                          + (failure == null ? " ok" : " unknown")));
        }
        Thread.sleep(20);
      }
    }
    return null;
  }

  static Void produceTransactions(Random random, String transactionalId) throws Exception {
    KafkaProducer<String, String> producer = null;
    while (!isStopping || producer == null) {
      List<Long> ids = new ArrayList<>();
      long sendTime = System.currentTimeMillis();
      boolean isAborted = random.nextInt(3) == 0;
      String outcome = isAborted ? "aborted" : "unknown";
      try {
        if (producer == null) {
          producer =
              createProducer(
                  Map.of(
                      "transactional.id",
                      transactionalId,
                      "transaction.timeout.ms",
                      20000,
                      "compression.type",
                      "zstd",
                      "max.block.ms",
                      15000));
          producer.initTransactions();
        }
        producer.beginTransaction();
        for (int batch = random.nextInt(3); batch >= 0; batch--) {
          for (int count =
                  random.nextInt(
                      random.nextInt(25) == 0
                          ? settings.get("large_transaction_size").intValue()
                          : 40);
              count >= 0;
              count--) {
            ids.add(nextId.getAndIncrement());
            producer.send(createEvent(random, ids.get(ids.size() - 1)));
          }
          producer.flush();
          Thread.sleep(random.nextInt(settings.get("transaction_ms").intValue() / 3 + 1));
        }
        if (isAborted) producer.abortTransaction();
        else {
          producer.commitTransaction();
          outcome = "ok";
        }
      } catch (KafkaException | IllegalStateException failure) {
        System.err.println(failure);
        producer.close(Duration.ZERO);
        producer = null;
      }
      long endTime = System.currentTimeMillis();
      for (long id : ids)
        acknowledgements.println(id + " " + sendTime + " " + endTime + " " + outcome);
      Thread.sleep(random.nextInt(200));
      while (settings.get("rate") == 0 && !isStopping) Thread.sleep(50);
    }
    producer.close();
    return null;
  }

  static Void consumeTopic(String topic) throws Exception {
    try (KafkaConsumer<String, String> consumer =
            new KafkaConsumer<>(
                Map.<String, Object>of(
                    "bootstrap.servers",
                    bootstrap,
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "earliest",
                    "fetch.max.wait.ms",
                    100,
                    "request.timeout.ms",
                    3000,
                    "metadata.max.age.ms",
                    2000),
                new StringDeserializer(),
                new StringDeserializer());
        PrintWriter output =
            new PrintWriter(
                Files.newBufferedWriter(directory.resolve("topic-" + topic + ".txt")))) {
      List<PartitionInfo> partitions;
      while ((partitions = consumer.partitionsFor(topic)).isEmpty()) Thread.sleep(300);
      consumer.assign(
          partitions.stream().map(each -> new TopicPartition(topic, each.partition())).toList());
      while (true) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
          output.println(
              System.currentTimeMillis()
                  + "\t"
                  + record.partition()
                  + "\t"
                  + record.offset()
                  + "\t"
                  + record.timestamp()
                  + "\t"
                  + record.key()
                  + "\t"
                  + record.value());
        }
        output.flush();
        Thread.sleep(30);
      }
    }
  }
}
