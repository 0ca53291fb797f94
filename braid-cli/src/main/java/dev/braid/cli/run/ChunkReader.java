package dev.braid.cli.run;

import dev.braid.core.record.RecordLimits;
import dev.braid.core.record.RegistryPrefix;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Splits a stream into numbered chunks of whole lines. Several threads share one reader. They take
 * turns only for the kernel's copy, into a direct buffer of their own.
 */
final class ChunkReader implements RunInput {
  private static final int BLOCK_BYTES = 256 << 10;

  /** One thread's current lines. Each ends in a line feed. */
  static final class Chunk {
    private final ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    byte[] bytes = new byte[0];
    int length;
    long index;

    private void appendBytes(ByteBuffer source) {
      int byteCount = source.remaining();
      if (length + byteCount > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
      }
      source.get(bytes, length, byteCount);
      length += byteCount;
    }
  }

  private final ByteBuffer firstBytes;
  private final ReadableByteChannel input;
  private final LongConsumer onProgress;

  /** What follows the last line feed of the previous chunk. */
  private ByteBuffer remainder = ByteBuffer.allocate(0);

  /** The last bytes of the previous block. The input starts as if after a line feed. */
  private final byte[] previousBytes =
      "\n".repeat(RegistryPrefix.LENGTH).getBytes(StandardCharsets.UTF_8);

  private long chunkCount;
  private long readByteCount;
  private boolean isFinished;

  /** {@code onProgress} gets the number of bytes that have been read so far. */
  ChunkReader(InputStream input, LongConsumer onProgress) {
    this(new byte[0], input, onProgress);
  }

  /**
   * {@code firstBytes} were already read from {@code input}. A stream that pushed them back would
   * hide the file's channel, and so cost another copy of all input.
   */
  ChunkReader(byte[] firstBytes, InputStream input, LongConsumer onProgress) {
    this.firstBytes = ByteBuffer.wrap(firstBytes);
    this.input = Channels.newChannel(input);
    this.onProgress = onProgress;
  }

  @Override
  public void evaluateChunks(ChunkEvaluator evaluator, SummaryConsumer summaries)
      throws IOException {
    Chunk chunk = new Chunk();
    while (!Thread.interrupted() && readChunk(chunk)) {
      summaries.addSummary(chunk.index, evaluator.evaluateChunk(chunk.bytes, chunk.length));
    }
  }

  /**
   * Replaces the content of {@code chunk}, or returns false at the end of the input. A line that
   * exceeds the limit on a record is shortened, to a length that still exceeds it.
   */
  boolean readChunk(Chunk chunk) throws IOException {
    readLines(chunk);
    chunk.appendBytes(chunk.block);
    return chunk.length > 0;
  }

  /** Leaves the chunk's first part in its array, and the rest in its block. */
  private synchronized void readLines(Chunk chunk) throws IOException {
    ByteBuffer block = chunk.block;
    chunk.index = chunkCount++;
    chunk.length = 0;
    chunk.appendBytes(remainder);
    while (readBlock(block)) {
      int linesEnd = block.limit();
      while (linesEnd > 0 && !isLineEnd(block, linesEnd - 1)) {
        linesEnd--;
      }
      if (block.limit() == BLOCK_BYTES) {
        block.get(BLOCK_BYTES - previousBytes.length, previousBytes);
      }
      if (linesEnd > 0) {
        ByteBuffer tail = block.slice(linesEnd, block.limit() - linesEnd);
        remainder = ByteBuffer.allocate(tail.remaining()).put(tail).flip();
        block.limit(linesEnd);
        return;
      }
      if (chunk.length <= RecordLimits.MAX_RECORD_BYTES) {
        chunk.appendBytes(block);
      }
    }
    if (chunk.length > 0) {
      block.clear().put((byte) '\n').flip();
    }
  }

  /** Returns whether {@code position} has a line feed that cannot be part of a schema id. */
  private boolean isLineEnd(ByteBuffer block, int position) {
    boolean isLineEnd = block.get(position) == '\n';
    for (int distance = 1; isLineEnd && distance < RegistryPrefix.LENGTH; distance++) {
      isLineEnd =
          getByte(block, position - distance) != RegistryPrefix.MAGIC_BYTE
              || getByte(block, position - distance - 1) != '\n';
    }
    return isLineEnd;
  }

  /** A negative {@code position} lies in the previous block. */
  private byte getByte(ByteBuffer block, int position) {
    return position >= 0 ? block.get(position) : previousBytes[previousBytes.length + position];
  }

  private boolean readBlock(ByteBuffer block) throws IOException {
    block.clear().put(firstBytes);
    while (!isFinished && block.hasRemaining()) {
      isFinished = input.read(block) < 0;
    }
    block.flip();
    if (readByteCount == 0 && block.limit() >= 2 && isUtf16ByteOrderMark(block.getChar(0))) {
      throw new IOException("it is encoded as UTF-16; save it as UTF-8");
    }
    readByteCount += block.limit();
    onProgress.accept(readByteCount);
    return block.hasRemaining();
  }

  private static boolean isUtf16ByteOrderMark(char mark) {
    return mark == 0xFEFF || mark == 0xFFFE;
  }
}
