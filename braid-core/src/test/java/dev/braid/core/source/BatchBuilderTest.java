package dev.braid.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Marker;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SamplePlans;
import dev.braid.core.record.ColumnarEvaluator;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.KeyHash;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchBuilderTest {
  private static final int RECORD_COUNT = 20_000;
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(8), 4, 4);
  private static final RecordBatch RECORDS = createRecords();

  private record SentEntry(long batchOffset, TaskId receiver, byte[] key, long[] words) {
    boolean isMarker() {
      return Marker.isMarker(words);
    }
  }

  @Test
  void overdueStepEndsAfterAFewRecords() {
    BatchBuilder builder = new BatchBuilder(TOPOLOGY, 0);

    builder.addRecords(RECORDS, RECORD_COUNT, () -> true);

    assertThat(builder.getPosition()).isBetween(1L, 32L);
  }

  @Test
  void columnThatLaterRecordsLackRetainsNoFetchResponse() {
    BatchBuilder builder = new BatchBuilder(TOPOLOGY, 0);
    String click = "{\"type\":\"click\",\"seller_id\":\"s\",\"item_id\":\"i\"";

    WeakReference<byte[]> response = addRecord(builder, click + ",\"amount_cents\":1}");
    addRecord(builder, click + "}");
    System.gc();

    assertThat(response.get()).isNull();
    assertThat(builder.getRecordCount()).isEqualTo(2);
  }

  @Test
  void columnarGroupOfSmallRecordsStaysWithinTheOverrunOfOneRecord() {
    RecordBatch records = copyToSharedArrays(RECORDS, new Random(1));
    BatchBuilder builder = new BatchBuilder(TOPOLOGY, 0);
    builder.setLimits(new DecodingLimits(RECORD_COUNT, 500, 1500, 1 << 20, 1 << 20));

    long recordCount = 0;
    while (builder.getPosition() < RECORD_COUNT) {
      long startOffset = builder.getPosition();
      builder.addRecords(records, RECORD_COUNT, () -> false);
      recordCount += builder.getPosition() - startOffset;
      builder.finishBatch();
    }

    assertThat(recordCount).isEqualTo(RECORD_COUNT);
  }

  @Test
  void routingDoesNotDependOnWhereBatchesEnd() {
    Map<String, Long> whole = countEventsByReceiverAndKey(() -> RECORD_COUNT);
    Random random = new Random(2);

    assertThat(countEventsByReceiverAndKey(() -> 1 + random.nextInt(300))).isEqualTo(whole);
    assertThat(whole.values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(2L * RECORD_COUNT);
  }

  @Test
  void hotKeyOfOnePartitionReachesEveryCandidate() {
    assertThat(countEventsByReceiverAndKey(() -> RECORD_COUNT).keySet())
        .filteredOn(name -> name.startsWith("partial-sellers") && name.endsWith("/hot"))
        .hasSize(4);
  }

  @Test
  void ownerGetsOneMarkerInTheBatchWithAKeysFirstSplitEventOfEachBlock() {
    byte[] hotKey = "hot".getBytes(StandardCharsets.UTF_8);
    int blockSize = TOPOLOGY.hotKeyPolicy().blockSize();
    List<SentEntry> entries = listEntries(() -> 1);
    Map<Long, Long> firstOffsetsByBlock = new TreeMap<>();
    entries.stream()
        .filter(entry -> entry.receiver().kind() == TaskKind.PARTIAL)
        .forEach(
            entry ->
                firstOffsetsByBlock.putIfAbsent(
                    entry.batchOffset() / blockSize, entry.batchOffset()));
    List<Marker> expected =
        firstOffsetsByBlock.keySet().stream()
            .map(block -> new Marker(KeyHash.hashKey(hotKey, 0, hotKey.length), block))
            .toList();

    assertThat(entries.stream().filter(SentEntry::isMarker))
        .hasSize(RECORD_COUNT / blockSize)
        .allMatch(entry -> entry.receiver().equals(new KeyRouter(TOPOLOGY).getOwner(0, hotKey)))
        .map(SentEntry::batchOffset)
        .containsExactlyElementsOf(firstOffsetsByBlock.values());
    assertThat(decodeMarkers(entries)).isEqualTo(expected);
    assertThat(decodeMarkers(listEntries(() -> RECORD_COUNT)))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  /** A record without padding in its array takes the general path. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void recordsInSharedArraysGiveTheEntriesOfTheGeneralPath(int seed) {
    Random random = new Random(seed);
    RecordBatch separate =
        SampleRecords.createBatch(
            LongStream.range(0, RECORD_COUNT).toArray(),
            0,
            RECORD_COUNT,
            offset -> generateMixedRecord(random));

    assertThat(describeEntries(TOPOLOGY, copyToSharedArrays(separate, random), seed))
        .isEqualTo(describeEntries(TOPOLOGY, separate, seed));
  }

  @Test
  void bothPathsSendAnErasureToTheOwnerAndAllItsCandidates() {
    JobTopology job =
        TOPOLOGY.withStages(
            SamplePlans.createErasableJob(),
            TOPOLOGY.input().startOffsets(),
            TOPOLOGY.results(),
            List.of());
    Random random = new Random(1);
    RecordBatch separate =
        SampleRecords.createBatch(
            LongStream.range(0, RECORD_COUNT).toArray(),
            0,
            RECORD_COUNT,
            offset ->
                generateMixedRecord(random).replace("cart", offset % 50 == 0 ? "erase" : "cart"));

    assertThat(ColumnarEvaluator.tryCreate(job.plan(), InputRules.V4)).isNotNull();
    assertThat(describeEntries(job, copyToSharedArrays(separate, random), 1))
        .isEqualTo(describeEntries(job, separate, 1));
    byte[] hotKey = "hot".getBytes(UTF_8);
    KeyRouter router = new KeyRouter(job);
    TaskId owner = router.getOwner(0, hotKey);
    assertThat(listEntries(job, separate, () -> RECORD_COUNT))
        .filteredOn(entry -> Arrays.equals(entry.key(), hotKey))
        .allMatch(
            entry ->
                Arrays.equals(entry.words(), new long[] {RowLayout.ERASED_VERSION, 0, 0, 0, 0, 0}))
        .map(SentEntry::receiver)
        .contains(owner)
        .containsAll(router.listCandidates(owner));
  }

  private static String generateMixedRecord(Random random) {
    String seller = random.nextInt(4) == 0 ? "hot" : "s-" + random.nextInt(500);
    return switch (random.nextInt(20)) {
      case 0 -> SampleRecords.formatClick(seller, "é");
      case 1 -> "{\"type\":\"click\"}";
      default ->
          "{\"type\":\"%s\",\"seller_id\":\"%s\",\"item_id\":\"%s\",\"amount_cents\":%d}"
              .formatted(
                  List.of("click", "cart", "payment").get(random.nextInt(3)),
                  seller,
                  "i".repeat(random.nextInt(40)),
                  random.nextLong() >> 4);
    };
  }

  private static RecordBatch copyToSharedArrays(RecordBatch records, Random random) {
    byte[][] arrays = new byte[RECORD_COUNT][];
    int[] starts = new int[RECORD_COUNT];
    for (int index = 0; index < RECORD_COUNT; ) {
      int firstIndex = index;
      ByteWriter response = new ByteWriter();
      for (int end = Math.min(RECORD_COUNT, index + 1 + random.nextInt(900));
          index < end;
          index++) {
        starts[index] = response.size();
        response.writeBytes(records.valueArrays()[index], 0, records.valueLengths()[index]);
      }
      Arrays.fill(arrays, firstIndex, index, response.toByteArray());
    }
    return new RecordBatch(
        0,
        RECORD_COUNT,
        records.leaderEpoch(),
        RECORD_COUNT,
        records.offsets(),
        records.timestamps(),
        arrays,
        starts,
        records.valueLengths());
  }

  /** Describes each delta and marker with its batch and receiver, in sorted order. */
  private static List<String> describeEntries(JobTopology job, RecordBatch records, int seed) {
    Random random = new Random(seed);
    return listEntries(job, records, () -> 1 + random.nextInt(3000)).stream()
        // An erased key needs no marker, so the paths may differ in those.
        .filter(entry -> !(entry.isMarker() && job.plan().views().get(0).layout().canErase()))
        .map(
            entry ->
                "%d %s %s %s"
                    .formatted(
                        entry.batchOffset(),
                        entry.receiver(),
                        Arrays.toString(entry.key()),
                        Arrays.toString(entry.words())))
        .sorted()
        .toList();
  }

  private static List<Marker> decodeMarkers(List<SentEntry> entries) {
    return entries.stream()
        .filter(SentEntry::isMarker)
        .map(entry -> Marker.decodeEntry(entry.key(), 0, entry.words()))
        .toList();
  }

  private static Map<String, Long> countEventsByReceiverAndKey(LongSupplier batchSizes) {
    Map<String, Long> counts = new TreeMap<>();
    for (SentEntry entry : listEntries(batchSizes)) {
      if (!entry.isMarker()) {
        counts.merge(
            TOPOLOGY.getTaskName(entry.receiver())
                + "/"
                + new String(entry.key(), StandardCharsets.UTF_8),
            entry.words()[RowLayout.VERSION],
            Long::sum);
      }
    }
    return counts;
  }

  private static List<SentEntry> listEntries(LongSupplier batchSizes) {
    return listEntries(TOPOLOGY, RECORDS, batchSizes);
  }

  private static List<SentEntry> listEntries(
      JobTopology job, RecordBatch records, LongSupplier batchSizes) {
    PartitionObserver observer = new PartitionObserver(job, 0, job.input().startOffsets().get(0));
    BatchBuilder builder = new BatchBuilder(job, 0, observer, 0);
    List<SentEntry> entries = new ArrayList<>();
    while (builder.getPosition() < RECORD_COUNT) {
      long endOffset = Math.min(RECORD_COUNT, builder.getPosition() + batchSizes.getAsLong());
      while (builder.getPosition() < endOffset) {
        builder.addRecords(records, endOffset);
      }
      DeltaBatch batch = builder.finishBatch();
      for (int receiver : batch.receivers()) {
        TaskId task = ReceiverIndex.of(job).getTask(receiver);
        EntryCodec.readEntries(
            batch.openSection(batch.findSection(receiver)),
            job.plan().views().get(0).layout(),
            (key, offset, length, words, blobs) ->
                entries.add(
                    new SentEntry(
                        batch.fromOffset(),
                        task,
                        Arrays.copyOfRange(key, offset, offset + length),
                        words.clone())));
      }
    }
    return entries;
  }

  private static WeakReference<byte[]> addRecord(BatchBuilder builder, String value) {
    long offset = builder.getPosition();
    RecordBatch records =
        SampleRecords.createBatch(new long[] {offset}, offset, offset + 1, unused -> value);
    builder.addRecords(records, offset + 1);
    return new WeakReference<>(records.valueArrays()[0]);
  }

  private static RecordBatch createRecords() {
    Random random = new Random(1);
    return SampleRecords.createBatch(
        LongStream.range(0, RECORD_COUNT).toArray(),
        0,
        RECORD_COUNT,
        offset ->
            SampleRecords.formatClick(
                random.nextInt(4) == 0 ? "hot" : "s-" + random.nextInt(500),
                "i-" + random.nextInt(60)));
  }
}
