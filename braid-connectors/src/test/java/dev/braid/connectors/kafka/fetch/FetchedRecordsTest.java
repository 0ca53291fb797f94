package dev.braid.connectors.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FetchedRecordsTest {
  private static final int CHECKSUM_POSITION = 17;

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void yieldsTheKeysAndValuesThatKafkaEncoded(CompressionType compression) {
    Random random = new Random(1);
    SimpleRecord[] expected = new SimpleRecord[500];
    for (int index = 0; index < expected.length; index++) {
      Header[] headers = new Header[random.nextInt(3)];
      Arrays.setAll(headers, ignored -> new RecordHeader("name", generateBytes(random)));
      long timestamp = random.nextLong(Long.MAX_VALUE);
      expected[index] =
          new SimpleRecord(timestamp, generateBytes(random), generateBytes(random), headers);
    }
    long baseOffset = 1L << 40;
    MemoryRecords records =
        MemoryRecords.withRecords(baseOffset, Compression.of(compression).build(), expected);

    RecordCursor cursor = openCursor(parseBatches(baseOffset + 3, records));

    for (int index = 3; index < expected.length; index++) {
      assertThat(cursor.advanceRecord()).isTrue();
      assertThat(cursor.getOffset()).isEqualTo(baseOffset + index);
      assertThat(cursor.copyKey()).isEqualTo(toBytes(expected[index].key()));
      assertThat(cursor.copyValue()).isEqualTo(toBytes(expected[index].value()));
    }
    assertThat(cursor.advanceRecord()).isFalse();
  }

  /** Values of zeros exceed the ratio for which a zstd batch is decompressed in one call. */
  @Test
  void laterBatchesOfAnyCompressionLeaveEarlierValuesIntact() {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      List<byte[]> expected = new ArrayList<>();
      MemoryRecords[] batches = new MemoryRecords[1 + random.nextInt(40)];
      for (int index = 0; index < batches.length; index++) {
        long baseOffset = expected.size();
        SimpleRecord[] records = new SimpleRecord[1 + random.nextInt(20)];
        for (int record = 0; record < records.length; record++) {
          byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 100_000 : 200)];
          if (value.length < 1000) {
            random.nextBytes(value);
          }
          expected.add(value);
          records[record] = new SimpleRecord(value);
        }
        CompressionType type =
            random.nextBoolean() ? CompressionType.ZSTD : CompressionType.forId(random.nextInt(5));
        batches[index] =
            MemoryRecords.withRecords(baseOffset, Compression.of(type).build(), records);
      }
      RecordCursor cursor = openCursor(parseBatches(0, batches));
      cursor.limitWindowBytes(1 << random.nextInt(8, 20));
      List<ByteBuffer> values = new ArrayList<>();

      while (cursor.advanceRecord()) {
        values.add(
            ByteBuffer.wrap(cursor.getArray(), cursor.getValueStart(), cursor.getValueLength()));
        if (random.nextInt(10) == 0) {
          cursor.releaseLargeWindow();
        }
      }

      assertThat(values)
          .as("seed %d", seed)
          .isEqualTo(expected.stream().map(ByteBuffer::wrap).toList());
    }
  }

  @ParameterizedTest
  @EnumSource(value = CompressionType.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void smallBatchesShareAWindow(CompressionType compression) {
    MemoryRecords[] batches = new MemoryRecords[50];
    Arrays.setAll(
        batches,
        offset ->
            MemoryRecords.withRecords(
                offset, Compression.of(compression).build(), new SimpleRecord(new byte[10])));
    RecordCursor cursor = openCursor(parseBatches(0, batches));
    cursor.advanceRecord();
    byte[] window = cursor.getArray();

    for (int offset = 1; offset < batches.length; offset++) {
      assertThat(cursor.advanceRecord()).isTrue();
      assertThat(cursor.getArray()).isSameAs(window);
    }
  }

  /** A reader retains the arrays of up to 4,096 records at once. */
  @ParameterizedTest
  @EnumSource(value = CompressionType.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void batchesBetweenUncompressedOnesShareAWindow(CompressionType compression) {
    MemoryRecords[] batches = new MemoryRecords[200];
    Arrays.setAll(
        batches,
        offset ->
            MemoryRecords.withRecords(
                offset,
                offset % 2 == 0 ? Compression.NONE : Compression.of(compression).build(),
                new SimpleRecord(new byte[] {(byte) offset})));
    RecordCursor cursor = openCursor(parseBatches(0, batches));
    List<byte[]> arrays = new ArrayList<>();

    while (cursor.advanceRecord()) {
      assertThat(cursor.copyValue()).containsExactly((byte) cursor.getOffset());
      arrays.add(cursor.getArray());
    }

    assertThat(arrays.size()).isEqualTo(batches.length);
    assertThat(arrays.stream().distinct().count()).as("the response and one window").isEqualTo(2);
  }

  @Test
  void unloadableDecompressorIsNoFaultOfTheBatch() {
    FetchedRecords records =
        parseBatches(
            0,
            MemoryRecords.withRecords(Compression.snappy().build(), new SimpleRecord(new byte[1])));
    BufferSupplier failingBuffers =
        new BufferSupplier.GrowableBufferSupplier() {
          @Override
          public ByteBuffer get(int capacity) {
            throw new UnsatisfiedLinkError("injected");
          }
        };

    assertThatThrownBy(() -> new RecordCursor(records, failingBuffers).advanceRecord())
        .hasMessageContaining("java.io.tmpdir")
        .isInstanceOfSatisfying(
            PermanentFailureException.class,
            failure -> assertThat(failure.getDiagnosis()).isEqualTo(Diagnosis.EXTERNAL));
  }

  @Test
  void decompressesALargeBatchInSmallWindows() {
    SimpleRecord[] expected = new SimpleRecord[1000];
    Arrays.fill(expected, new SimpleRecord(new byte[32 << 10]));
    RecordCursor cursor =
        openCursor(
            parseBatches(0, MemoryRecords.withRecords(Compression.zstd().build(), expected)));

    for (SimpleRecord record : expected) {
      assertThat(cursor.advanceRecord()).isTrue();
      assertThat(cursor.getValueLength()).isEqualTo(record.value().remaining());
      assertThat(cursor.getArray().length).isLessThanOrEqualTo(256 << 10);
    }
    assertThat(cursor.advanceRecord()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(value = CompressionType.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void skipsTheExcessOfAnOversizedKeyValueOrHeader(CompressionType compression) {
    int maxValueBytes = 300_000;
    byte[] large = new byte[1 << 20];
    new Random(3).nextBytes(large);
    byte[] small = {1, 2, 3};
    SimpleRecord[] expected = {
      new SimpleRecord(10, small, large),
      new SimpleRecord(11, small, small),
      new SimpleRecord(12, large, small),
      new SimpleRecord(13, small, small, new Header[] {new RecordHeader("name", large)}),
      new SimpleRecord(14, large, (byte[]) null),
      new SimpleRecord(15, large, large)
    };
    RecordCursor cursor =
        openCursor(
            parseBatches(
                0, MemoryRecords.withRecords(Compression.of(compression).build(), expected)));
    cursor.limitValueBytes(maxValueBytes);

    for (int index = 0; index < expected.length; index++) {
      byte[] value = toBytes(expected[index].value());
      assertThat(cursor.advanceRecord()).isTrue();
      assertThat(cursor.getArray().length).isLessThanOrEqualTo(maxValueBytes);
      assertThat(cursor.getOffset()).isEqualTo(index);
      assertThat(cursor.getTimestamp()).isEqualTo(expected[index].timestamp());
      assertThat(cursor.copyValue())
          .isEqualTo(Arrays.copyOf(value, Math.min(value.length, maxValueBytes)));
    }
    assertThat(cursor.advanceRecord()).isFalse();
  }

  @Test
  void noticesOffsetsThatCompactionRemoved() {
    assertThat(parseBatches(1, createBatch(0, 1), createBatch(2)).hasMissingOffsets()).isFalse();
    assertThat(parseBatches(0, createBatch(1, 2)).hasMissingOffsets()).isTrue();
    assertThat(parseBatches(0, createBatch(0, 1), createBatch(3)).toOffset()).isEqualTo(2);
    assertThat(parseBatches(2, createBatch(3), createBatch(4)).hasMissingOffsets()).isTrue();
    assertThat(parseBatches(2, createBatch(3), createBatch(4)).toOffset()).isEqualTo(4);

    FetchedRecords compacted = parseBatches(0, createBatch(0, 2), createBatch(7));
    assertThat(parseBatches(0, createBatch(0, 2)).hasMissingOffsets()).isTrue();
    assertThat(listOffsets(compacted)).containsExactly(0L, 2L, 7L);
  }

  @Test
  void endsBeforeABatchThatTheSizeLimitCutOff() {
    MemoryRecords second = createBatch(2, 3);
    MemoryRecords incomplete =
        MemoryRecords.readableRecords(second.buffer().limit(second.sizeInBytes() - 1));

    FetchedRecords records = parseBatches(0, createBatch(0, 1), incomplete);

    assertThat(records.toOffset()).isEqualTo(2);
    assertThat(listOffsets(records)).containsExactly(0L, 1L);
  }

  @Test
  void refusesAWrongChecksum() {
    MemoryRecords records = createBatch(0);
    records.buffer().put(records.sizeInBytes() - 2, (byte) 0x55);

    assertThatThrownBy(() -> parseBatches(0, records)).hasMessageContaining("wrong checksum");
    assertThatThrownBy(() -> parseBatches(0, records, createBatch(1)))
        .isInstanceOfSatisfying(
            PermanentFailureException.class,
            failure ->
                assertThat(failure.getDiagnosis())
                    .isEqualTo(Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, 0, 1)));
  }

  @Test
  void refusesAMessageFormatBeforeVersion2() {
    MemoryRecords records =
        MemoryRecords.withRecords(
            RecordBatch.MAGIC_VALUE_V1, Compression.NONE, new SimpleRecord(new byte[1]));

    assertThatThrownBy(() -> parseBatches(0, records))
        .isInstanceOf(PermanentFailureException.class);
  }

  @Test
  void staysInsideABatchWhoseRecordsAreMalformed() {
    Random random = new Random(2);
    int refusalCount = 0;
    for (int attempt = 0; attempt < 2000; attempt++) {
      ByteBuffer bytes = createBatch(0, 1, 2).buffer();
      bytes.put(
          random.nextInt(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, bytes.limit()),
          (byte) random.nextInt());
      int checkedStart = CHECKSUM_POSITION + Integer.BYTES;
      bytes.putInt(
          CHECKSUM_POSITION,
          (int) Crc32C.compute(bytes, checkedStart, bytes.limit() - checkedStart));
      RecordCursor cursor = openCursor(parseBatches(0, MemoryRecords.readableRecords(bytes)));
      try {
        while (cursor.advanceRecord()) {
          assertThat(cursor.getValueStart() + cursor.getValueLength())
              .isLessThanOrEqualTo(cursor.getArray().length);
        }
      } catch (InvalidRecordException refusal) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void requestsNoUnaccountedBlockBufferForLz4() throws IOException {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    int blockSizeCode = 7;
    new Lz4BlockOutputStream(frame, blockSizeCode, CompressionType.LZ4.defaultLevel(), false, false)
        .close();
    ByteBuffer bytes =
        MemoryRecords.withRecords(Compression.lz4().build(), new SimpleRecord(new byte[1]))
            .buffer();
    int frameHeaderBytes = 7;
    bytes.put(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, frame.toByteArray(), 0, frameHeaderBytes);
    int checkedStart = CHECKSUM_POSITION + Integer.BYTES;
    bytes.putInt(
        CHECKSUM_POSITION, (int) Crc32C.compute(bytes, checkedStart, bytes.limit() - checkedStart));
    FetchedRecords records = parseBatches(0, MemoryRecords.readableRecords(bytes));
    AtomicInteger bufferBytes = new AtomicInteger();
    BufferSupplier buffers =
        new BufferSupplier.GrowableBufferSupplier() {
          @Override
          public ByteBuffer get(int capacity) {
            bufferBytes.addAndGet(capacity);
            return ByteBuffer.allocate(capacity);
          }
        };

    assertThat(new RecordCursor(records, buffers).advanceRecord()).isTrue();

    assertThat(records.sizeBytes())
        .as("the accounted bytes")
        .isGreaterThanOrEqualTo(bufferBytes.get());
  }

  private static byte[] generateBytes(Random random) {
    if (random.nextInt(10) == 0) {
      return null;
    }
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(15))];
    Arrays.fill(bytes, (byte) random.nextInt());
    return bytes;
  }

  private static byte[] toBytes(ByteBuffer field) {
    return field == null ? new byte[0] : Utils.toArray(field);
  }

  private static MemoryRecords createBatch(long... offsets) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024), Compression.NONE, TimestampType.CREATE_TIME, offsets[0]);
    for (long offset : offsets) {
      builder.appendWithOffset(offset, 0, new byte[2], new byte[3]);
    }
    return builder.build();
  }

  /** Places the batches after a prefix, as in a response. */
  private static FetchedRecords parseBatches(long fromOffset, MemoryRecords... batches) {
    int prefixBytes = 11;
    int sizeBytes = Arrays.stream(batches).mapToInt(MemoryRecords::sizeInBytes).sum();
    ByteBuffer buffer = ByteBuffer.allocate(prefixBytes + sizeBytes).position(prefixBytes).slice();
    Arrays.stream(batches).forEach(batch -> buffer.put(batch.buffer()));
    return FetchedRecords.parseResponse(
        new PartitionData().setRecords(MemoryRecords.readableRecords(buffer.flip())),
        fromOffset,
        true);
  }

  private static RecordCursor openCursor(FetchedRecords records) {
    return new RecordCursor(records, BufferSupplier.NO_CACHING);
  }

  private static List<Long> listOffsets(FetchedRecords records) {
    List<Long> offsets = new ArrayList<>();
    for (RecordCursor cursor = openCursor(records); cursor.advanceRecord(); ) {
      offsets.add(cursor.getOffset());
    }
    return offsets;
  }
}
