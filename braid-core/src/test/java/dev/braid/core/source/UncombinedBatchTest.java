package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.accumulator.TextSelection;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Marker;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of an {@link UncombinedRange} serves a cursor as a batch that starts there would. */
class UncombinedBatchTest {
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(8), 4, 4);
  private static final ReceiverIndex RECEIVERS = ReceiverIndex.of(TOPOLOGY);
  private static final int BLOCK_SIZE = TOPOLOGY.hotKeyPolicy().blockSize();
  private static final int END_OFFSET = 4 * BLOCK_SIZE;
  private static final DecodingLimits LIMITS =
      new DecodingLimits(1 << 20, 1 << 24, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  private record Deltas(Map<String, long[]> rows, Set<Marker> markers) {}

  private final List<RecordBatch> records = createRecords();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2047, 2048, 2049, 5000, 6144, 8191})
  void ownerGetsExactlyTheDeltasFromItsCursor(int cursor) {
    DeltaBatch uncombined = buildUncombinedBatch(0);
    BatchBuilder builder = new BatchBuilder(TOPOLOGY, 0);
    buildBatches(builder, cursor);
    DeltaBatch remainder = buildBatches(builder, END_OFFSET).get(0);

    for (int owner : streamReceivers().filter(RECEIVERS::isAggregate).toArray()) {
      assertThat(uncombined.canServe(owner, cursor)).isTrue();
      Deltas served = readDeltas(uncombined, owner, cursor);
      Deltas expected = readDeltas(remainder, owner, cursor);
      assertThat(served.rows()).usingRecursiveComparison().isEqualTo(expected.rows());
      assertThat(served.markers().containsAll(expected.markers())).isTrue();
      assertThat(served.markers()).allMatch(marker -> marker.block() >= cursor / BLOCK_SIZE);
    }
  }

  @Test
  void hotKeysStayCombinedAndServeNoCursorInside() {
    DeltaBatch batch = buildUncombinedBatch(0);

    assertThat(
            streamReceivers()
                .filter(receiver -> !RECEIVERS.isAggregate(receiver))
                .filter(partial -> batch.findSection(partial) >= 0))
        .isNotEmpty()
        .allMatch(partial -> batch.canServe(partial, 0) && !batch.canServe(partial, 1));
  }

  @Test
  void batchThatBeganCombinedOrHasLostItsSectionsServesNoCursorInside() {
    assertThat(buildUncombinedBatch(BLOCK_SIZE).canServe(0, BLOCK_SIZE / 2)).isFalse();
    assertThat(buildUncombinedBatch(0).retainSections(receiver -> false).canServe(0, 1)).isFalse();
  }

  @Test
  void viewWithABlobStaysCombined() {
    ViewPlan sellers = TOPOLOGY.plan().views().get(0);
    ViewPlan view =
        new ViewPlan(
            sellers.name(),
            new RowLayout(1, 0, 0, 0, List.of(new TextSelection(TextSelection.Order.MAX))),
            Expression.TRUE,
            sellers.keyColumns(),
            List.of(
                new Aggregate(
                    Aggregate.Function.BLOB,
                    new Expression.ColumnReference(3),
                    Expression.TRUE,
                    0)),
            sellers.outputColumns().subList(0, 1),
            null,
            0);
    BatchBuilder builder =
        new BatchBuilder(
            TOPOLOGY.withPlan(new JobPlan(TOPOLOGY.plan().source(), List.of(view), List.of())), 0);
    builder.setLimits(LIMITS);
    builder.setCombining(false);

    builder.addRecords(records.get(0), BLOCK_SIZE);

    assertThat(builder.finishBatch().canServe(0, 1)).isFalse();
  }

  private DeltaBatch buildUncombinedBatch(long firstUncombinedOffset) {
    BatchBuilder builder = new BatchBuilder(TOPOLOGY, 0);
    builder.setLimits(LIMITS);
    while (builder.getPosition() < END_OFFSET) {
      builder.setCombining(builder.getPosition() < firstUncombinedOffset);
      builder.addRecords(records.get(0), END_OFFSET);
    }
    return builder.finishBatch();
  }

  private List<DeltaBatch> buildBatches(BatchBuilder builder, long endOffset) {
    return BatchCutter.buildBatches(builder, records, LongSortedSets.singleton(endOffset), LIMITS);
  }

  private static IntStream streamReceivers() {
    return IntStream.range(0, RECEIVERS.size());
  }

  private static Deltas readDeltas(DeltaBatch batch, int receiver, long cursor) {
    RowLayout layout = TOPOLOGY.plan().views().get(RECEIVERS.getTask(receiver).stage()).layout();
    ByteWriter entries = new ByteWriter();
    batch.copyDeltas(receiver, cursor, entries);
    Deltas deltas = new Deltas(new HashMap<>(), new HashSet<>());
    EntryCodec.readEntries(
        new ByteReader(entries.toByteArray()),
        layout,
        (key, offset, length, words, blobs) -> {
          if (Marker.isMarker(words)) {
            deltas.markers().add(Marker.decodeEntry(key, offset, words));
          } else {
            String name = Arrays.toString(Arrays.copyOfRange(key, offset, offset + length));
            long[] row = deltas.rows().computeIfAbsent(name, unused -> new long[words.length]);
            layout.merge(row, 0, words, 0);
          }
        });
    return deltas;
  }

  /** Keys repeat, one is hot, and those with an escape do not take the columnar path. */
  private static List<RecordBatch> createRecords() {
    Random random = new Random(1);
    return List.of(
        SampleRecords.createBatch(
            LongStream.range(0, END_OFFSET).filter(offset -> offset % 100 != 50).toArray(),
            0,
            END_OFFSET,
            offset ->
                SampleRecords.formatClick(
                    random.nextInt(4) == 0 ? "hot" : "s-" + random.nextInt(400),
                    (random.nextInt(10) == 0 ? "\\u0069-" : "i-") + random.nextInt(600))));
  }
}
