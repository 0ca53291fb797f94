package dev.braid.cli.run;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** The next bytes of a stream, which must have them all. Closing it leaves that stream open. */
final class BlockInputStream extends InputStream {
  private final InputStream input;
  private final LongConsumer onRead;
  private long remainingByteCount;

  BlockInputStream(InputStream input, long length, LongConsumer onRead) {
    this.input = input;
    this.remainingByteCount = length;
    this.onRead = onRead;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (remainingByteCount < 0) {
      throw new IOException("its length is negative");
    }
    if (remainingByteCount == 0) {
      return -1;
    }
    int count = input.read(target, offset, (int) Math.min(length, remainingByteCount));
    if (count < 0) {
      throw new EOFException();
    }
    remainingByteCount -= count;
    onRead.accept(count);
    return count;
  }
}
