package dev.braid.cli.run;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.deflate.DeflateCompressorInputStream;
import org.apache.commons.compress.compressors.deflate.DeflateParameters;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;

/** Decompresses a block of an Avro container file as a stream, since it may exceed the heap. */
enum AvroCodec {
  NULL,
  DEFLATE,
  SNAPPY,
  ZSTANDARD,
  BZIP2;

  /** A copy may refer back to the block's start, but the decompressor holds three windows. */
  private static final int MAX_SNAPPY_WINDOW_BYTES = 8 << 20;

  static AvroCodec parseName(String name) throws IOException {
    return Arrays.stream(values())
        .filter(codec -> codec.name().toLowerCase(Locale.ROOT).equals(name))
        .findFirst()
        .orElseThrow(() -> new IOException("the Avro codec '" + name + "' is not supported"));
  }

  /** {@code block} has {@code length} bytes. */
  InputStream openStream(InputStream block, long length) throws IOException {
    return switch (this) {
      case NULL -> block;
      case DEFLATE -> {
        DeflateParameters parameters = new DeflateParameters();
        parameters.setWithZlibHeader(false);
        yield new DeflateCompressorInputStream(new BufferedInputStream(block), parameters);
      }
      case SNAPPY -> openSnappyStream(block, length - Integer.BYTES);
      case ZSTANDARD -> new ZstdCompressorInputStream(block);
      case BZIP2 -> new BZip2CompressorInputStream(new BufferedInputStream(block));
    };
  }

  /** The CRC-32 of the result follows the {@code length} compressed bytes. */
  private static InputStream openSnappyStream(InputStream block, long length) throws IOException {
    InputStream compressed =
        new BufferedInputStream(new BlockInputStream(block, length, byteCount -> {}));
    InputStream values = new SnappyCompressorInputStream(compressed, peekWindowBytes(compressed));
    return new CheckedInputStream(values, new CRC32()) {
      @Override
      public int read(byte[] target, int offset, int maxCount) throws IOException {
        int count = super.read(target, offset, maxCount);
        if (count < 0 && new DataInputStream(block).readInt() != (int) getChecksum().getValue()) {
          throw new IOException("its checksum is wrong");
        }
        return count;
      }
    };
  }

  /** Snappy data starts with the length of its result, as a varint of up to five bytes. */
  private static int peekWindowBytes(InputStream compressed) throws IOException {
    compressed.mark(Long.BYTES);
    long length = 0;
    for (int shift = 0, next = 0x80; next >= 0x80 && shift < Integer.SIZE; shift += 7) {
      next = compressed.read();
      length |= (next & 0x7FL) << shift;
    }
    compressed.reset();
    return (int) Math.max(1, Math.min(length, MAX_SNAPPY_WINDOW_BYTES));
  }
}
