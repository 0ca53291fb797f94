package dev.braid.connectors.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Lz4FrameStreamTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void yieldsTheBytesThatKafkaCompressed(int blockSizeCode) throws IOException {
    Random random = new Random(blockSizeCode);
    for (int sizeExponent = 0; sizeExponent <= 22; sizeExponent++) {
      byte[] expected = generateBytes(random, random.nextInt(1 << sizeExponent, 2 << sizeExponent));
      InputStream input = openStream(compressBytes(expected, blockSizeCode, random.nextBoolean()));

      ByteArrayOutputStream actual = new ByteArrayOutputStream();
      byte[] buffer = new byte[1 << 18];
      for (int byteCount = 0; byteCount >= 0; ) {
        actual.write(buffer, 3, byteCount);
        byteCount = input.read(buffer, 3, random.nextInt(1 << random.nextInt(18)));
      }

      assertThat(Arrays.mismatch(actual.toByteArray(), expected)).isEqualTo(-1);
      assertThat(input.read()).isEqualTo(-1);
    }
  }

  @Test
  void readsUncompressedBlocks() throws IOException {
    byte[] expected = new byte[600_000];
    new Random(1).nextBytes(expected);

    assertThat(openStream(compressBytes(expected, 5, true)).readAllBytes()).isEqualTo(expected);
  }

  @Test
  void skipsTheContentSizeAndAllChecksums() throws IOException {
    byte[] frame =
        HexFormat.of()
            .parseHex(
                "04224d187c7028000000000000006f0c0000002f616202000e506261626162338f8b5f00000000f2063876");

    assertThat(new String(openStream(frame).readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo("ab".repeat(20));
  }

  @Test
  void refusesEveryTruncatedFrame() throws IOException {
    byte[] frame = compressBytes(generateBytes(new Random(2), 2000), 7, true);
    for (int length = 7; length < frame.length; length++) {
      assertThatThrownBy(openStream(Arrays.copyOf(frame, length))::readAllBytes)
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void throwsOnlyIoExceptionsForCorruptBlocks() throws IOException {
    Random random = new Random(3);
    int refusalCount = 0;
    for (int attempt = 0; attempt < 2000; attempt++) {
      byte[] frame = compressBytes(generateBytes(random, 300), 5, false);
      frame[random.nextInt(7, frame.length)] = (byte) random.nextInt();
      try {
        assertThat(openStream(frame).readAllBytes().length).isLessThanOrEqualTo(256 << 10);
      } catch (IOException refusal) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  /** Mixes random runs with repetitions at all distances. */
  private static byte[] generateBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; ) {
      int runEnd = Math.min(length, index + 1 + random.nextInt(1 << random.nextInt(14)));
      int distance = Math.min(index, random.nextInt(1 << random.nextInt(17)));
      boolean isRandom = distance == 0 || random.nextInt(4) == 0;
      for (; index < runEnd; index++) {
        bytes[index] = isRandom ? (byte) random.nextInt() : bytes[index - distance];
      }
    }
    return bytes;
  }

  private static byte[] compressBytes(byte[] bytes, int blockSizeCode, boolean hasBlockChecksums)
      throws IOException {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (OutputStream output =
        new Lz4BlockOutputStream(
            frame, blockSizeCode, CompressionType.LZ4.defaultLevel(), hasBlockChecksums, false)) {
      output.write(bytes);
    }
    return frame.toByteArray();
  }

  private static InputStream openStream(byte[] frame) {
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    ByteBuffer bytes = ByteBuffer.allocate(headerBytes + frame.length);
    bytes.put(
        MemoryRecords.withRecords(Compression.lz4().build(), new SimpleRecord(new byte[1]))
            .buffer()
            .limit(headerBytes));
    bytes.put(frame).putInt(Records.SIZE_OFFSET, bytes.capacity() - Records.LOG_OVERHEAD);
    FetchedRecords.Batch batch =
        new FetchedRecords.Batch(
            (DefaultRecordBatch) MemoryRecords.readableRecords(bytes.flip()).firstBatch(),
            bytes.array(),
            headerBytes);
    assertThat(Lz4FrameStream.hasLargeBlocks(batch)).isTrue();
    return new Lz4FrameStream(batch);
  }
}
