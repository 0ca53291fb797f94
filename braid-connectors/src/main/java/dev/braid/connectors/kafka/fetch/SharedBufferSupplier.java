package dev.braid.connectors.kafka.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Caches a few decompression buffers for all readers, so that an idle reader holds none. */
final class SharedBufferSupplier extends BufferSupplier {
  static final SharedBufferSupplier INSTANCE = new SharedBufferSupplier();

  private static final int MAX_CACHED_BYTES = 4 << 20;

  private final ArrayDeque<ByteBuffer> buffers = new ArrayDeque<>();
  private long cachedBytes;

  private SharedBufferSupplier() {}

  @Override
  public synchronized ByteBuffer get(int capacity) {
    for (Iterator<ByteBuffer> cached = buffers.iterator(); cached.hasNext(); ) {
      ByteBuffer buffer = cached.next();
      if (buffer.capacity() == capacity) {
        cached.remove();
        cachedBytes -= capacity;
        return buffer;
      }
    }
    return ByteBuffer.allocate(capacity);
  }

  @Override
  public synchronized void release(ByteBuffer buffer) {
    buffers.addFirst(buffer.clear());
    cachedBytes += buffer.capacity();
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= buffers.removeLast().capacity();
    }
  }

  @Override
  public void close() {}
}
