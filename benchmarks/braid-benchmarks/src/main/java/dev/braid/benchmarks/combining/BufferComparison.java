package dev.braid.benchmarks.combining;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.cli.CommandException;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Marker;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.record.DeltaConsumer;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.source.DeltaBatch;
import dev.braid.core.source.ReceiverIndex;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;

/**
 * Compares a source's output buffer with one of uncombined deltas, which can serve any cursor but
 * has to be combined for each replay. Both replay all deltas of one owner of the first view.
 */
final class BufferComparison {
  private static final int PASS_COUNT = 9;
  private static final TaskId OWNER = new TaskId(TaskKind.AGGREGATE, 0, 0);
  private static final RowLayout LAYOUT = SourceSetup.PLAN.views().get(OWNER.stage()).layout();

  private final SourceSetup setup;
  private final RecordBatch records;
  private final ReceiverIndex receivers;
  private final KeyRouter router;
  private List<DeltaBatch> batches = List.of();

  /** For each delta: the offset's distance from the last, the receiver, and the sized entry. */
  private final ByteWriter log = new ByteWriter();

  private final ByteWriter replay = new ByteWriter();

  /** {@code setup} must split no key. */
  BufferComparison(SourceSetup setup, RecordBatch records) {
    this.setup = setup;
    this.records = records;
    this.receivers = ReceiverIndex.of(setup.createTopology());
    this.router = new KeyRouter(setup.createTopology());
  }

  /** Returns bytes and nanoseconds for each event. Both buffers also need the live batches. */
  List<String> compareBuffers() {
    double liveNanos = measureNanos(() -> batches = setup.buildBatches(0, records));
    double logNanos = measureNanos(() -> evaluateRecords(true));
    double evaluationNanos = measureNanos(() -> evaluateRecords(false));
    long batchBytes = batches.stream().mapToLong(DeltaBatch::getMemoryBytes).sum();
    String combined = describeBuffer("combined", batchBytes, liveNanos, this::replayBatches);
    long expectedSum = sumReplayedVersions();
    String uncombined =
        describeBuffer(
            "uncombined", log.size(), liveNanos + logNanos - evaluationNanos, this::replayLog);
    if (sumReplayedVersions() != expectedSum) {
      throw new CommandException(
          "the log replays " + sumReplayedVersions() + " events, expected " + expectedSum);
    }
    return List.of(combined, uncombined);
  }

  private String describeBuffer(String name, long sizeBytes, double liveNanos, Runnable replayer) {
    double replayNanos = measureNanos(replayer);
    return "%-18s buffer_bytes=%.1f source_ns=%.0f replay_ns=%.2f replay_bytes=%.4f"
        .formatted(
            name, sizeBytes / countEvents(), liveNanos, replayNanos, replay.size() / countEvents());
  }

  private void evaluateRecords(boolean isLogged) {
    RecordEvaluator evaluator = new RecordEvaluator(SourceSetup.PLAN, InputRules.V2);
    ByteWriter entry = new ByteWriter();
    DeltaConsumer appender =
        (view, key, offset, length, delta, blobs) -> {
          if (isLogged) {
            entry.clear();
            EntryCodec.writeEntry(entry, key, offset, length, delta, 0, delta.length, blobs);
            int ownerIndex = router.getOwnerIndex(view, key, offset, length);
            log.writeVarLong(view == 0 ? 1 : 0);
            log.writeVarLong(
                receivers.getReceiver(new TaskId(TaskKind.AGGREGATE, view, ownerIndex)));
            log.writeSizedBytes(entry.getArray(), 0, entry.size());
          }
        };
    if (isLogged) {
      log.clear();
    }
    for (int index = setup.policy().blockSize(); index < records.recordCount(); index++) {
      byte[] value = records.valueArrays()[index];
      evaluator.evaluateRecord(value, 0, value.length, appender);
    }
  }

  private void replayBatches() {
    replay.clear();
    for (DeltaBatch batch : batches) {
      int section = batch.findSection(receivers.getReceiver(OWNER));
      if (section >= 0) {
        EntryCodec.copyEntries(batch.openSection(section), replay);
      }
    }
  }

  private void replayLog() {
    ByteWriter selected = new ByteWriter();
    ByteReader reader = new ByteReader(log.getArray(), 0, log.size());
    while (reader.hasRemaining()) {
      reader.readVarLong();
      int receiver = reader.readVarInt();
      ByteReader entry = reader.readSizedSlice();
      if (receiver == receivers.getReceiver(OWNER)) {
        EntryCodec.copyEntries(entry, selected);
      }
    }
    RowTable table = new RowTable(LAYOUT.getWidth());
    EntryCodec.readEntries(
        new ByteReader(selected.getArray(), 0, selected.size()),
        LAYOUT,
        (key, offset, length, delta, blobs) -> {
          int row =
              table.findOrInsertRow(KeyHash.hashKey(key, offset, length), key, offset, length);
          LAYOUT.merge(table.getWords(), table.getValueOffset(row), delta, 0);
        });
    replay.clear();
    for (int row = 0; row < table.getRowCount(); row++) {
      EntryCodec.writeEntry(
          replay,
          table.getKeyArray(),
          table.getKeyOffset(row),
          table.getKeyLength(row),
          table.getWords(),
          table.getValueOffset(row),
          LAYOUT.getWidth(),
          Blobs.NONE);
    }
  }

  private long sumReplayedVersions() {
    long[] sum = {0};
    EntryCodec.readEntries(
        new ByteReader(replay.getArray(), 0, replay.size()),
        LAYOUT,
        (key, offset, length, words, blobs) ->
            sum[0] += Marker.isMarker(words) ? 0 : words[RowLayout.VERSION]);
    return sum[0];
  }

  /** Returns the median of the thread's CPU time for each event. */
  private double measureNanos(Runnable pass) {
    long[] nanos = new long[PASS_COUNT];
    for (int index = 0; index < PASS_COUNT; index++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      pass.run();
      nanos[index] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
    Arrays.sort(nanos);
    return nanos[PASS_COUNT / 2] / countEvents();
  }

  private double countEvents() {
    return records.recordCount() - setup.policy().blockSize();
  }
}
