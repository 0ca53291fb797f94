package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskHost;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.WindowSubsets;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated job on payments and refunds, with its input as a list from which tests compute. */
final class SalesJob {
  static final int OWNER_COUNT = 6;

  private static final String SOURCE =
      """
      CREATE SOURCE events (ts TIMESTAMP, seller VARCHAR, item VARCHAR, cents BIGINT)
      WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 'events');
      """;

  record Sale(String seller, String item, long cents, long timeMillis, long appendMillis) {}

  final ScriptedJob script;
  final Simulation simulation;
  final List<Sale> sales = new ArrayList<>();

  SalesJob(String views) {
    this(views, options -> {});
  }

  SalesJob(String views, Consumer<ScriptedJob.Options> configuration) {
    script =
        new ScriptedJob(
            options -> {
              options.startsWithoutSink = true;
              options.aggregateCount = OWNER_COUNT;
              options.planEditor = plan -> compileJob(views);
              configuration.accept(options);
            });
    simulation = script.simulation;
  }

  static JobPlan compileJob(String views) {
    try {
      return JobCompiler.compileJob(SOURCE + views, Map.of());
    } catch (JobFileException failure) {
      throw new AssertionError(failure);
    }
  }

  long getWallMillis() {
    return simulation.getContext().getWallMillis();
  }

  void appendSale(String seller, String item, long cents) {
    appendSale(seller, item, cents, getWallMillis());
  }

  void appendSale(String seller, String item, long cents, long timeMillis) {
    String json =
        "{\"ts\":%d,\"seller\":\"%s\",\"item\":\"%s\",\"cents\":%d}"
            .formatted(timeMillis, seller, item, cents);
    InputLog log = simulation.getKafka().getInputLogs().get(sales.size() % 2);
    log.appendRecord(json.getBytes(UTF_8), false);
    sales.add(new Sale(seller, item, cents, timeMillis, getWallMillis()));
  }

  /** Returns the sums of the matching sales by {@code keyGetter}, highest first. */
  List<Map.Entry<String, Long>> sumSales(Predicate<Sale> filter, Function<Sale, String> keyGetter) {
    return sales.stream()
        .filter(filter)
        .collect(
            Collectors.groupingBy(keyGetter, TreeMap::new, Collectors.summingLong(Sale::cents)))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns each row's grouping column at {@code keyColumn}, with its output {@code revenue}. */
  List<Map.Entry<String, Long>> decodeRows(
      List<byte[]> keys, List<ReadResult> rows, int keyColumn) {
    ViewPlan view = simulation.getTopology().plan().views().get(0);
    int word =
        view.outputColumns().stream()
            .filter(column -> column.name().equals("revenue"))
            .map(column -> ((OutputColumn.Sum) column).word())
            .findFirst()
            .orElseThrow();
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                Map.entry(
                    new KeyCodec(view).decodeKey(keys.get(index)).get(keyColumn),
                    rows.get(index).row()[word]))
        .toList();
  }

  TaskId findOwner(String... columns) {
    return new KeyRouter(simulation.getTopology()).getOwner(0, encodeKey(columns));
  }

  byte[] encodeKey(String... columns) {
    return new KeyCodec(simulation.getTopology().plan().views().get(0)).encodeKey(List.of(columns));
  }

  /** Returns a read of the merge of the seller's windows, with a timeout of 2 s. */
  ReadRequest createMergeRequest(String seller, long oldestStartMillis, int windowCount) {
    byte[] subset =
        WindowSubsets.encodeSubset(encodeKey(seller, "" + oldestStartMillis), windowCount);
    return new ReadRequest(
        simulation.getTopology().id(), 0, List.of(subset), true, 0, 2 * SECOND, () -> false);
  }

  /** Returns whether all owners have applied the input up to {@code timeMillis}. */
  boolean isCompleteThrough(long timeMillis) {
    return simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() == TaskKind.AGGREGATE)
        .allMatch(
            owner ->
                simulation.getMonitor().getMetric(owner, TaskMetric.COMPLETE_THROUGH_MILLIS)
                    > timeMillis);
  }

  void waitUntilComplete() {
    long timeMillis = getWallMillis();
    simulation.runUntil("all sales are applied", () -> isCompleteThrough(timeMillis));
  }

  void startRead(Consumer<TaskHost> read) {
    simulation.getClient().drawLoop().callHost(read);
  }

  /** Starts a read on a random loop. The result is null if that loop does not answer in 3 s. */
  <T> T runRead(BiConsumer<TaskHost, Consumer<T>> read) {
    List<T> results = new ArrayList<>();
    startRead(host -> read.accept(host, results::add));
    simulation.getContext().scheduler().runUntil(() -> !results.isEmpty(), 3 * SECOND);
    return results.isEmpty() ? null : results.get(0);
  }

  /** Returns the live number of packets with a message of {@code type}, from this call on. */
  AtomicInteger countPackets(MessageType type) {
    AtomicInteger packetCount = new AtomicInteger();
    var unused =
        simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet -> {
                  if (ScriptedJob.containsMessage(packet, header -> header.type() == type)) {
                    packetCount.incrementAndGet();
                  }
                  return false;
                });
    return packetCount;
  }

  void injectRandomFault(Random random) {
    List<TaskId> tasks = simulation.getTopology().listTasks();
    TaskId task = tasks.get(random.nextInt(tasks.size()));
    if (!simulation.getTasks().isRunning(task)) {
      return;
    }
    long durationNanos = random.nextLong(3 * SECOND);
    switch (random.nextInt(5)) {
      case 0 -> script.faults.crashNode(script.getMachine(task), random.nextBoolean());
      case 1 -> script.faults.pauseNode(script.getMachine(task), durationNanos);
      case 2 -> script.faults.isolateNode(script.getMachine(task), durationNanos);
      default -> script.faults.restartTask(task, durationNanos);
    }
  }
}
