package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.avro.MalformedAvroException;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.record.RegistryPrefix;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.LongConsumer;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Splits an Avro container file into its blocks. {@link DataFileStream} only decompresses them,
 * because it takes an empty or a truncated block for the regular end of the file.
 */
final class AvroFileReader implements RunInput {
  static final int MAGIC_LENGTH = 4;
  private static final byte[] MAGIC = {'O', 'b', 'j', 1};
  private static final int MAX_BLOCK_BYTES = 1 << 30;

  private record Block(long index, long recordCount, byte[] content) {}

  private final InputStream input;
  private final Decoder decoder;
  private final LongConsumer onProgress;
  private final WriterSchema.Parsed schema;
  private final String codec;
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
      codec = metadata.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
      CodecFactory unused = CodecFactory.fromString(codec);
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
    for (Block block; !Thread.interrupted() && (block = readBlock()) != null; ) {
      try {
        ByteBuffer values = decompressBlock(block.content);
        byte[] bytes = new byte[RegistryPrefix.LENGTH + values.remaining()];
        values.get(bytes, RegistryPrefix.LENGTH, values.remaining());
        summaries.addSummary(
            block.index, evaluator.evaluateAvroBlock(bytes, block.recordCount, schema));
      } catch (MalformedAvroException | AvroRuntimeException | NoSuchElementException damaged) {
        throw createBlockFailure(block.index, damaged);
      } catch (NoClassDefFoundError missingLibrary) {
        throw new IOException("the Avro codec '" + codec + "' is not supported", missingLibrary);
      }
    }
  }

  private synchronized @Nullable Block readBlock() throws IOException {
    input.mark(1);
    if (input.read() < 0) {
      return null;
    }
    input.reset();
    try {
      long recordCount = decoder.readLong();
      byte[] content = readSizedBytes();
      byte[] marker = new byte[syncMarker.length];
      decoder.readFixed(marker);
      if (recordCount < 0 || !Arrays.equals(marker, syncMarker)) {
        throw new IOException("its record count or its sync marker is wrong");
      }
      readByteCount += content.length;
      onProgress.accept(readByteCount);
      return new Block(blockCount++, recordCount, content);
    } catch (IOException damaged) {
      throw createBlockFailure(blockCount, damaged);
    }
  }

  /** A damaged length allocates no more than the file holds. */
  private byte[] readSizedBytes() throws IOException {
    long length = decoder.readLong();
    if (length < 0 || length > MAX_BLOCK_BYTES) {
      throw new IOException("the length " + length + " is not from 0 to " + MAX_BLOCK_BYTES);
    }
    byte[] content = input.readNBytes((int) length);
    if (content.length < length) {
      throw new EOFException();
    }
    return content;
  }

  /** The library exposes its codecs only through files, so this builds a file of one block. */
  private ByteBuffer decompressBlock(byte[] content) throws IOException {
    if (codec.equals(DataFileConstants.NULL_CODEC)) {
      return ByteBuffer.wrap(content);
    }
    ByteWriter file = new ByteWriter(content.length + 256);
    file.writeBytes(MAGIC, 0, MAGIC_LENGTH);
    file.writeSignedVarLong(2);
    for (String text :
        List.of(DataFileConstants.SCHEMA, "\"null\"", DataFileConstants.CODEC, codec)) {
      writeSizedBytes(text.getBytes(StandardCharsets.UTF_8), file);
    }
    file.writeSignedVarLong(0);
    file.writeBytes(syncMarker, 0, syncMarker.length);
    file.writeSignedVarLong(1);
    writeSizedBytes(content, file);
    file.writeBytes(syncMarker, 0, syncMarker.length);
    try (DataFileStream<Object> stream =
        new DataFileStream<>(
            new ByteArrayInputStream(file.getArray(), 0, file.size()),
            new GenericDatumReader<>())) {
      return stream.nextBlock();
    }
  }

  private static void writeSizedBytes(byte[] bytes, ByteWriter target) {
    target.writeSignedVarLong(bytes.length);
    target.writeBytes(bytes, 0, bytes.length);
  }

  private static IOException createBlockFailure(long blockIndex, Exception cause) {
    return new IOException(
        "Avro block %d is damaged: %s".formatted(blockIndex + 1, describeFailure(cause)), cause);
  }

  private static String describeFailure(Exception failure) {
    return failure instanceof EOFException || failure instanceof NoSuchElementException
        ? "it ends early"
        : String.valueOf(failure.getMessage());
  }
}
