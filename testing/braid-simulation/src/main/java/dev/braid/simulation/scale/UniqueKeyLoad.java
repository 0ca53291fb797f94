package dev.braid.simulation.scale;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.IdentityJob;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Produces events whose key is their number, so that each result row identifies its event and no
 * two deltas combine. In the first view, every fourth event has one hot key instead.
 */
final class UniqueKeyLoad {
  private static final String HOT_KEY = "hot";
  private static final int HOT_KEY_PERIOD = 4;
  private static final int UNPUBLISHED = -1;

  private final SimulationContext context;
  private final IdentityJob job;
  private final IntArrayList partitions = new IntArrayList();
  private final IntArrayList acknowledgementMillis = new IntArrayList();

  /** The delay until the row is in the result topic, for each event and then each view. */
  private final IntArrayList delayMillis = new IntArrayList();

  private long hotEventCount;
  private long hotVersion;
  private long unpublishedRowCount;
  private boolean isProducing;

  UniqueKeyLoad(SimulationContext context, IdentityJob job) {
    this.context = context;
    this.job = job;
  }

  void startProducing(List<InputLog> logs, int eventsPerSecond) {
    isProducing = true;
    produceEvents(logs, eventsPerSecond, getMillis());
  }

  void stopProducing() {
    isProducing = false;
  }

  int countEvents() {
    return partitions.size();
  }

  boolean isFullyPublished() {
    return unpublishedRowCount == 0 && hotVersion == hotEventCount;
  }

  /** Checks a record of a result topic (P1, P2). */
  void handleResult(int view, byte[] key, byte[] value) {
    String keyText = new String(key, UTF_8);
    long version = job.decodeJson(value).version();
    if (keyText.equals(HOT_KEY)) {
      checkRow(version > hotVersion && version <= hotEventCount, keyText, version);
      hotVersion = version;
      return;
    }
    int event = Integer.parseInt(keyText);
    int row = event * ScaleShape.VIEW_COUNT + view;
    checkRow(version == 1 && delayMillis.getInt(row) == UNPUBLISHED, keyText, version);
    delayMillis.set(row, getMillis() - acknowledgementMillis.getInt(event));
    unpublishedRowCount--;
  }

  /** Describes the delays of the events in a range, on and off the path of {@code lostTasks}. */
  String describeFreshness(
      JobTopology topology, int fromEvent, int toEvent, Set<TaskId> lostTasks) {
    KeyRouter router = new KeyRouter(topology);
    IntArrayList onPath = new IntArrayList();
    IntArrayList offPath = new IntArrayList();
    for (int event = fromEvent; event < toEvent; event++) {
      byte[] key = Integer.toString(event).getBytes(UTF_8);
      for (int view = isHot(event) ? 1 : 0; view < ScaleShape.VIEW_COUNT; view++) {
        boolean isOnPath =
            lostTasks.contains(TaskId.ofSource(partitions.getInt(event)))
                || lostTasks.contains(router.getOwner(view, key))
                || lostTasks.contains(router.getSinkTask(view, key));
        (isOnPath ? onPath : offPath).add(delayMillis.getInt(event * ScaleShape.VIEW_COUNT + view));
      }
    }
    if (onPath.isEmpty()) {
      return describeDelays(offPath);
    }
    return String.format(
        Locale.ROOT,
        "off the path %s; on the path (%.2f%% of the rows) %s",
        describeDelays(offPath),
        100.0 * onPath.size() / (onPath.size() + offPath.size()),
        describeDelays(onPath));
  }

  private void produceEvents(List<InputLog> logs, int eventsPerSecond, int startMillis) {
    if (!isProducing) {
      return;
    }
    long dueCount = (long) (getMillis() - startMillis) * eventsPerSecond / 1000;
    while (countEvents() < dueCount) {
      int event = countEvents();
      int partition = context.random().nextInt(logs.size());
      partitions.add(partition);
      acknowledgementMillis.add(getMillis());
      for (int view = 0; view < ScaleShape.VIEW_COUNT; view++) {
        delayMillis.add(UNPUBLISHED);
      }
      hotEventCount += isHot(event) ? 1 : 0;
      unpublishedRowCount += ScaleShape.VIEW_COUNT - (isHot(event) ? 1 : 0);
      String firstKey = isHot(event) ? HOT_KEY : Integer.toString(event);
      String record = "{\"key0\":\"" + firstKey + "\",\"key1\":\"" + event + "\"}";
      logs.get(partition).appendRecord(record.getBytes(UTF_8), false);
    }
    context
        .scheduler()
        .schedule(MILLISECOND, () -> produceEvents(logs, eventsPerSecond, startMillis));
  }

  private static boolean isHot(int event) {
    return event % HOT_KEY_PERIOD == 0;
  }

  private static void checkRow(boolean isExpected, String key, long version) {
    if (!isExpected) {
      throw new Violation(
          UniqueKeyLoad.class, "unexpected row of key " + key + " with version " + version);
    }
  }

  private static String describeDelays(IntArrayList delays) {
    int[] sorted = delays.toIntArray();
    Arrays.sort(sorted);
    return sorted.length == 0
        ? "no rows"
        : "p99 %d ms, maximum %d ms"
            .formatted(sorted[(int) (sorted.length * 0.99)], sorted[sorted.length - 1]);
  }

  private int getMillis() {
    return (int) (context.getNanos() / MILLISECOND);
  }
}
