package dev.braid.benchmarks.combining;

import dev.braid.base.bytes.ByteReader;
import dev.braid.cli.CommandException;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Marker;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.source.DeltaBatch;
import dev.braid.core.source.ReceiverIndex;
import dev.braid.core.task.TaskSettings;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Counts the entries that each task gets from the sources and from partial tasks. */
final class TaskLoads {
  /** One key in one partial task. */
  private record Slot(int partial, int owner, String key) {}

  private final SourceSetup setup;
  private final ReceiverIndex receivers;
  private final KeyRouter router;
  private final long[] deltaCounts;
  private final Map<Slot, Long> slotDeltaCounts = new HashMap<>();
  private long eventCount;
  private long versionSum;

  TaskLoads(SourceSetup setup) {
    this.setup = setup;
    this.receivers = ReceiverIndex.of(setup.createTopology());
    this.router = new KeyRouter(setup.createTopology());
    this.deltaCounts = new long[receivers.size()];
  }

  void addPartition(int partition, RecordBatch records) {
    addBatches(setup.buildBatches(partition, records));
  }

  /** Returns the rates at {@link CombiningCommand#EVENTS_PER_SECOND}. */
  String describeLoads() {
    long expectedSum = eventCount * SourceSetup.PLAN.views().size();
    if (versionSum != expectedSum) {
      throw new CommandException("the deltas cover " + versionSum + ", expected " + expectedSum);
    }
    double seconds = (double) eventCount / CombiningCommand.EVENTS_PER_SECOND;
    double[] rates = LongStream.of(deltaCounts).mapToDouble(count -> count / seconds).toArray();
    // A partial task sends a changed row at most once in each flush interval.
    double maxRowRate = 1e9 / (double) TaskSettings.DEFAULT.flushIntervalNanos();
    slotDeltaCounts.forEach(
        (slot, count) -> rates[slot.owner] += Math.min(maxRowRate, count / seconds));
    return "%-18s busiest_task=%.0f all_tasks=%.0f split_keys=%d"
        .formatted(
            setup.name(),
            Arrays.stream(rates).max().orElseThrow(),
            Arrays.stream(rates).sum(),
            slotDeltaCounts.keySet().stream().map(Slot::key).distinct().count());
  }

  private synchronized void addBatches(List<DeltaBatch> batches) {
    for (DeltaBatch batch : batches) {
      eventCount += batch.toOffset() - batch.fromOffset();
      for (int section = 0; section < batch.receivers().length; section++) {
        addSection(batch.receivers()[section], batch.openSection(section));
      }
    }
  }

  private void addSection(int receiver, ByteReader entries) {
    TaskId task = receivers.getTask(receiver);
    deltaCounts[receiver] +=
        EntryCodec.readEntries(
            entries,
            SourceSetup.PLAN.views().get(task.stage()).layout(),
            (key, offset, length, words, blobs) -> {
              versionSum += Marker.isMarker(words) ? 0 : words[RowLayout.VERSION];
              if (task.kind() == TaskKind.PARTIAL) {
                byte[] keyBytes = Arrays.copyOfRange(key, offset, offset + length);
                int owner = receivers.getReceiver(router.getOwner(task.stage(), keyBytes));
                String text = new String(keyBytes, StandardCharsets.UTF_8);
                slotDeltaCounts.merge(new Slot(receiver, owner, text), 1L, Long::sum);
              }
            });
  }
}
