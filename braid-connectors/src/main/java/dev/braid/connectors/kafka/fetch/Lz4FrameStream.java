package dev.braid.connectors.kafka.fetch;

import java.io.IOException;
import java.io.InputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Decompresses an LZ4 frame with only the 64 KiB that a match can refer to. Kafka's stream holds a
 * buffer of the declared block size, up to 4 MiB, however small the batch is.
 *
 * <p>It skips the frame's checksums, since the batch's checksum covers the same bytes.
 */
final class Lz4FrameStream extends InputStream {
  private static final int HISTORY_BYTES = 1 << 16;
  private static final int MAGIC = 0x184D2204;
  private static final int MIN_HEADER_BYTES = 7;
  private static final int FLAGS_INDEX = 4;
  private static final int BLOCK_DESCRIPTOR_INDEX = 5;
  private static final int BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int CONTENT_SIZE_FLAG = 0x08;
  private static final int CONTENT_CHECKSUM_FLAG = 0x04;

  /** Version 1 with independent blocks and without a dictionary. */
  private static final int REQUIRED_FLAGS = 0x60;

  private static final int DESCRIPTOR_256_KIB = 0x50;
  private static final int DESCRIPTOR_1_MIB = 0x60;
  private static final int DESCRIPTOR_4_MIB = 0x70;
  private static final int MAX_TOKEN_LENGTH = 15;
  private static final int MIN_MATCH_BYTES = 4;

  private final byte[] frame;
  private final int frameEnd;
  private final byte[] history = new byte[HISTORY_BYTES];
  private int position;
  private boolean hasReadHeader;
  private boolean isFinished;
  private int blockChecksumBytes;
  private int blockEnd;

  /** The number of bytes that the current block has yielded. */
  private int outputBytes;

  private int maxOutputBytes;

  // The unread part of the current sequence, which is literals and then a match.
  private int literalPosition;
  private int literalBytes;
  private int matchDistance;
  private int matchBytes;

  /** {@code batch} must satisfy {@link #hasLargeBlocks}. */
  Lz4FrameStream(FetchedRecords.Batch batch) {
    frame = batch.array();
    position = batch.recordsStart();
    frameEnd = position + countFrameBytes(batch);
  }

  /** Returns whether {@code batch} is an LZ4 frame that declares blocks above 64 KiB. */
  static boolean hasLargeBlocks(FetchedRecords.Batch batch) {
    if (batch.header().compressionType() != CompressionType.LZ4
        || countFrameBytes(batch) < MIN_HEADER_BYTES) {
      return false;
    }
    int optionalFlags = BLOCK_CHECKSUM_FLAG | CONTENT_SIZE_FLAG | CONTENT_CHECKSUM_FLAG;
    int descriptor = batch.array()[batch.recordsStart() + BLOCK_DESCRIPTOR_INDEX];
    return (batch.array()[batch.recordsStart() + FLAGS_INDEX] & ~optionalFlags) == REQUIRED_FLAGS
        && (descriptor == DESCRIPTOR_256_KIB
            || descriptor == DESCRIPTOR_1_MIB
            || descriptor == DESCRIPTOR_4_MIB);
  }

  @Override
  public int read() throws IOException {
    byte[] output = new byte[1];
    return read(output, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(output[0]);
  }

  @Override
  public int read(byte[] output, int offset, int length) throws IOException {
    int readBytes = 0;
    while (readBytes < length && hasUnreadBytes()) {
      int start = outputBytes & (HISTORY_BYTES - 1);
      int byteCount = extendHistory(start, Math.min(length - readBytes, HISTORY_BYTES - start));
      System.arraycopy(history, start, output, offset + readBytes, byteCount);
      outputBytes += byteCount;
      readBytes += byteCount;
    }
    return readBytes == 0 && length > 0 ? -1 : readBytes;
  }

  /** Decodes from 1 to {@code maxBytes} bytes at {@code start}, and returns their number. */
  private int extendHistory(int start, int maxBytes) {
    if (literalBytes > 0) {
      int byteCount = Math.min(maxBytes, literalBytes);
      System.arraycopy(frame, literalPosition, history, start, byteCount);
      literalPosition += byteCount;
      literalBytes -= byteCount;
      return byteCount;
    }
    int byteCount = Math.min(maxBytes, matchBytes);
    if (byteCount <= matchDistance && matchDistance <= start) {
      System.arraycopy(history, start - matchDistance, history, start, byteCount);
    } else {
      for (int index = start; index < start + byteCount; index++) {
        history[index] = history[(index - matchDistance) & (HISTORY_BYTES - 1)];
      }
    }
    matchBytes -= byteCount;
    return byteCount;
  }

  private boolean hasUnreadBytes() throws IOException {
    while (literalBytes == 0 && matchBytes == 0 && !isFinished) {
      if (!hasReadHeader) {
        readFrameHeader();
        readBlockHeader();
      } else if (position == blockEnd) {
        position += blockChecksumBytes;
        readBlockHeader();
      } else {
        readSequence();
      }
    }
    return !isFinished;
  }

  private void readFrameHeader() throws IOException {
    checkFormat(readLittleEndian(Integer.BYTES, frameEnd) == MAGIC);
    int flags = readLittleEndian(1, frameEnd);
    int blockSizeCode = readLittleEndian(1, frameEnd) >> 4;
    maxOutputBytes = 256 << (2 * blockSizeCode);
    blockChecksumBytes = (flags & BLOCK_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES;
    position += 1 + ((flags & CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES);
    hasReadHeader = true;
  }

  /** The sign bit marks an uncompressed block. As in Kafka, an empty block ends the frame. */
  private void readBlockHeader() throws IOException {
    int header = readLittleEndian(Integer.BYTES, frameEnd);
    int blockBytes = header & Integer.MAX_VALUE;
    checkFormat(blockBytes <= Math.min(maxOutputBytes, frameEnd - position));
    isFinished = blockBytes == 0;
    blockEnd = position + blockBytes;
    outputBytes = 0;
    if (header < 0) {
      beginLiterals(blockBytes);
    }
  }

  private void readSequence() throws IOException {
    int token = readLittleEndian(1, blockEnd);
    beginLiterals(readLength(token >> 4));
    if (position < blockEnd) {
      matchDistance = readLittleEndian(Short.BYTES, blockEnd);
      checkFormat(matchDistance > 0 && matchDistance <= outputBytes + literalBytes);
      matchBytes = MIN_MATCH_BYTES + readLength(token & MAX_TOKEN_LENGTH);
    }
    checkFormat(outputBytes + literalBytes + matchBytes <= maxOutputBytes);
  }

  private void beginLiterals(int byteCount) throws IOException {
    checkFormat(byteCount <= blockEnd - position);
    literalPosition = position;
    literalBytes = byteCount;
    position += byteCount;
  }

  /** The sum cannot overflow, since a block has at most 4 MiB. */
  private int readLength(int tokenLength) throws IOException {
    int length = tokenLength;
    boolean hasNextByte = tokenLength == MAX_TOKEN_LENGTH;
    while (hasNextByte) {
      int addend = readLittleEndian(1, blockEnd);
      length += addend;
      hasNextByte = addend == 0xFF;
    }
    return length;
  }

  private int readLittleEndian(int byteCount, int end) throws IOException {
    checkFormat(byteCount <= end - position);
    int value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= Byte.toUnsignedInt(frame[position++]) << (Byte.SIZE * index);
    }
    return value;
  }

  private static int countFrameBytes(FetchedRecords.Batch batch) {
    return batch.header().sizeInBytes() - DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  }

  private static void checkFormat(boolean isValid) throws IOException {
    if (!isValid) {
      throw new IOException("the LZ4 frame is malformed");
    }
  }
}
