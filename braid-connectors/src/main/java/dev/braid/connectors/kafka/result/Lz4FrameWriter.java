package dev.braid.connectors.kafka.result;

import dev.braid.base.bytes.ByteWriter;
import java.util.HexFormat;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Writes LZ4 frames like those of Kafka's Java producer. Kafka's stream would hold 128 KiB of
 * buffers for each partition of a transaction.
 *
 * <pre>
 * header (7) | for each block: length (4, little-endian), content | 0 (4)
 * </pre>
 */
final class Lz4FrameWriter {
  static final int MAX_BLOCK_BYTES = 64 << 10;

  /** The magic number, independent blocks of 64 KiB without checksums, and the header checksum. */
  private static final byte[] HEADER = HexFormat.of().parseHex("04224d18604082");

  private static final int UNCOMPRESSED_BLOCK_FLAG = 1 << 31;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

  private final byte[] compressed = new byte[COMPRESSOR.maxCompressedLength(MAX_BLOCK_BYTES)];

  /** Initializes this class, which extracts and loads the compressor's native library. */
  static void loadCompressor() {}

  /** Returns the most that {@code byteCount} further bytes and the end mark add to a frame. */
  static int computeMaxBytes(int byteCount) {
    return byteCount + Integer.BYTES * (byteCount / MAX_BLOCK_BYTES + 3);
  }

  static void writeHeader(ByteWriter output) {
    output.writeBytes(HEADER, 0, HEADER.length);
  }

  static void writeEndMark(ByteWriter output) {
    output.writePrefix(0, Integer.BYTES);
  }

  /** Moves all of {@code input} into blocks. A block that would not shrink stays uncompressed. */
  void writeBlocks(ByteWriter input, ByteWriter output) {
    for (int offset = 0; offset < input.size(); offset += MAX_BLOCK_BYTES) {
      int length = Math.min(MAX_BLOCK_BYTES, input.size() - offset);
      int compressedLength = COMPRESSOR.compress(input.getArray(), offset, length, compressed, 0);
      if (compressedLength < length) {
        output.writePrefix(compressedLength, Integer.BYTES);
        output.writeBytes(compressed, 0, compressedLength);
      } else {
        output.writePrefix(length | UNCOMPRESSED_BLOCK_FLAG, Integer.BYTES);
        output.writeBytes(input.getArray(), offset, length);
      }
    }
    input.clear();
  }
}
