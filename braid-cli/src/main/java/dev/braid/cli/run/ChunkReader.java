package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.record.RecordLimits;
import java.io.IOException;
import java.io.InputStream;

/** Splits a stream into numbered chunks of whole lines. Several threads share one reader. */
final class ChunkReader {
  static final int END_OF_INPUT = -1;

  private final InputStream input;
  private final byte[] block;

  /** The range of {@link #block} that belongs to no chunk yet. */
  private int blockStart;

  private int blockEnd;
  private int chunkCount;
  private boolean isFinished;

  ChunkReader(InputStream input, int blockBytes) {
    this.input = input;
    this.block = new byte[blockBytes];
  }

  /**
   * Replaces the content of {@code chunk} with lines that each end in a line feed. A line that
   * exceeds the limit on a record is shortened, to a length that still exceeds it.
   *
   * @return the chunk's index, or {@link #END_OF_INPUT}
   */
  synchronized int readChunk(ByteWriter chunk) throws IOException {
    chunk.clear();
    while (blockStart < blockEnd || readBlock()) {
      int linesEnd = blockEnd;
      while (linesEnd > blockStart && block[linesEnd - 1] != '\n') {
        linesEnd--;
      }
      if (linesEnd > blockStart) {
        chunk.writeBytes(block, blockStart, linesEnd - blockStart);
        blockStart = linesEnd;
        return chunkCount++;
      }
      if (chunk.size() <= RecordLimits.MAX_RECORD_BYTES) {
        chunk.writeBytes(block, blockStart, blockEnd - blockStart);
      }
      blockStart = blockEnd;
    }
    if (chunk.size() == 0) {
      return END_OF_INPUT;
    }
    chunk.writeByte('\n');
    return chunkCount++;
  }

  private boolean readBlock() throws IOException {
    blockStart = 0;
    blockEnd = isFinished ? 0 : input.readNBytes(block, 0, block.length);
    isFinished = blockEnd < block.length;
    if (chunkCount == 0 && blockEnd >= 2 && isUtf16ByteOrderMark(block[0], block[1])) {
      throw new IOException("it is encoded as UTF-16; save it as UTF-8");
    }
    return blockEnd > 0;
  }

  private static boolean isUtf16ByteOrderMark(byte first, byte second) {
    int mark = (first & 0xFF) << 8 | (second & 0xFF);
    return mark == 0xFEFF || mark == 0xFFFE;
  }
}
