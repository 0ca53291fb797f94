package dev.braid.connectors.cache;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An immutable file that is open for reads from several threads. */
final class OpenFile {
  /** The JDK reads through a direct buffer of the read's size, and keeps one for each thread. */
  private static final int READ_CHUNK_BYTES = 64 << 10;

  private final FileChannel channel;
  private final long sizeBytes;

  /** The cache and each running read hold one reference. Guarded by {@code this}. */
  private int referenceCount = 1;

  OpenFile(Path path) throws IOException {
    channel = FileChannel.open(path);
    try {
      sizeBytes = channel.size();
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  /** Returns up to {@code length} bytes from {@code offset}. */
  byte[] readRange(int offset, int length) throws IOException {
    byte[] bytes = new byte[(int) Math.max(0, Math.min(length, sizeBytes - offset))];
    for (int position = 0; position < bytes.length; ) {
      ByteBuffer chunk =
          ByteBuffer.wrap(bytes, position, Math.min(READ_CHUNK_BYTES, bytes.length - position));
      int readBytes = channel.read(chunk, (long) offset + position);
      if (readBytes < 0) {
        throw new EOFException("a file of " + sizeBytes + " bytes has been truncated");
      }
      position += readBytes;
    }
    return bytes;
  }

  synchronized void addReference() {
    referenceCount++;
  }

  /** Closes the file with its last reference. */
  synchronized void removeReference() throws IOException {
    if (--referenceCount == 0) {
      channel.close();
    }
  }
}
