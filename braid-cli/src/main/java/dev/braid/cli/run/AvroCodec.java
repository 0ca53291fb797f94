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

  /** Snappy's compressors refer back by at most this many bytes. */
  private static final int SNAPPY_WINDOW_BYTES = 64 << 10;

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
    InputStream compressed = new BlockInputStream(block, length, byteCount -> {});
    InputStream values =
        new SnappyCompressorInputStream(new BufferedInputStream(compressed), SNAPPY_WINDOW_BYTES);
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
}
