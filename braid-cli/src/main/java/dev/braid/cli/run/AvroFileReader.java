package dev.braid.cli.run;

import dev.braid.core.avro.MalformedAvroException;
import dev.braid.core.avro.WriterSchema;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Splits an Avro container file into its blocks. Apache Avro's reader takes an empty or a truncated
 * block for the regular end of the file, and holds a whole block in memory.
 */
final class AvroFileReader implements RunInput {
  static final int MAGIC_LENGTH = 4;
  private static final byte[] MAGIC = {'O', 'b', 'j', 1};
  private static final int MAX_METADATA_BYTES = 1 << 30;

  /** Each thread holds one block up to this size. Only one thread at a time reads a larger one. */
  private static final int MAX_BUFFERED_BYTES = 2 << 20;

  private record Block(long index, long recordCount, long length, InputStream content) {}

  private interface FramingRead<T> {
    T readValue() throws IOException;
  }

  private final InputStream input;
  private final Decoder decoder;
  private final LongConsumer onProgress;
  private final WriterSchema.Parsed schema;
  private final AvroCodec codec;
  private final byte[] syncMarker = new byte[DataFileConstants.SYNC_SIZE];
  private long blockCount;
  private long readByteCount;

  /**
   * {@code file} is after its magic bytes. {@code onProgress} gets the number of bytes in the
   * blocks that have been read so far.
   */
  AvroFileReader(InputStream file, LongConsumer onProgress) throws IOException {
    this.input = new BufferedInputStream(file);
    this.decoder = DecoderFactory.get().directBinaryDecoder(input, null);
    this.onProgress = onProgress;
    try {
      Map<String, String> metadata = new HashMap<>();
      for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
        for (; count > 0; count--) {
          metadata.put(decoder.readString(), new String(readSizedBytes(), StandardCharsets.UTF_8));
        }
      }
      decoder.readFixed(syncMarker);
      schema = WriterSchema.parseSchema(metadata.getOrDefault(DataFileConstants.SCHEMA, ""));
      codec =
          AvroCodec.parseName(
              metadata.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC));
    } catch (IOException | RuntimeException invalid) {
      throw new IOException("as an Avro file: " + describeFailure(invalid), invalid);
    }
  }

  static boolean isMagic(byte[] firstBytes) {
    return Arrays.equals(firstBytes, MAGIC);
  }

  @Override
  public void evaluateChunks(ChunkEvaluator evaluator, SummaryConsumer summaries)
      throws IOException {
    for (Block block;
        !Thread.interrupted() && (block = readBlock(evaluator, summaries)) != null; ) {
      summaries.addSummary(block.index, evaluateBlock(block, evaluator));
    }
  }

  /** Returns the next block that fits in memory. It evaluates larger ones while it reads them. */
  private synchronized @Nullable Block readBlock(
      ChunkEvaluator evaluator, SummaryConsumer summaries) throws IOException {
    while (hasMoreBlocks()) {
      long index = blockCount++;
      long recordCount = readFraming(index, decoder::readLong);
      long length = readFraming(index, decoder::readLong);
      InputStream content = new BlockInputStream(input, length, this::countBytes);
      if (length <= MAX_BUFFERED_BYTES) {
        byte[] bytes = readFraming(index, content::readAllBytes);
        checkBlockEnd(index, recordCount, content);
        return new Block(index, recordCount, length, new ByteArrayInputStream(bytes));
      }
      InputSummary summary =
          evaluateBlock(new Block(index, recordCount, length, content), evaluator);
      checkBlockEnd(index, recordCount, content);
      summaries.addSummary(index, summary);
    }
    return null;
  }

  private boolean hasMoreBlocks() throws IOException {
    input.mark(1);
    boolean hasByte = input.read() >= 0;
    input.reset();
    return hasByte;
  }

  private void checkBlockEnd(long index, long recordCount, InputStream content) throws IOException {
    byte[] marker = new byte[syncMarker.length];
    try {
      content.transferTo(OutputStream.nullOutputStream());
      decoder.readFixed(marker);
      if (recordCount < 0 || !Arrays.equals(marker, syncMarker)) {
        throw new IOException("its record count or its sync marker is wrong");
      }
    } catch (IOException damaged) {
      throw createBlockFailure(index, damaged);
    }
  }

  private InputSummary evaluateBlock(Block block, ChunkEvaluator evaluator) throws IOException {
    try (InputStream values = codec.openStream(block.content, block.length)) {
      return evaluator.evaluateAvroBlock(new AvroRecordReader(values, block.recordCount, schema));
    } catch (MalformedAvroException | IOException damaged) {
      throw createBlockFailure(block.index, damaged);
    }
  }

  private void countBytes(long byteCount) {
    readByteCount += byteCount;
    onProgress.accept(readByteCount);
  }

  private static <T> T readFraming(long blockIndex, FramingRead<T> read) throws IOException {
    try {
      return read.readValue();
    } catch (IOException damaged) {
      throw createBlockFailure(blockIndex, damaged);
    }
  }

  /** A damaged length allocates no more than the file holds. */
  private byte[] readSizedBytes() throws IOException {
    long length = decoder.readLong();
    if (length < 0 || length > MAX_METADATA_BYTES) {
      throw new IOException("the length " + length + " is not from 0 to " + MAX_METADATA_BYTES);
    }
    byte[] content = input.readNBytes((int) length);
    if (content.length < length) {
      throw new EOFException();
    }
    return content;
  }

  private static IOException createBlockFailure(long blockIndex, Exception cause) {
    return new IOException(
        "Avro block %d is damaged: %s".formatted(blockIndex + 1, describeFailure(cause)), cause);
  }

  private static String describeFailure(Exception failure) {
    return failure instanceof EOFException ? "it ends early" : String.valueOf(failure.getMessage());
  }
}
