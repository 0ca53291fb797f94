package dev.braid.connectors.kafka.client;

import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;
import org.jspecify.annotations.Nullable;

/** Builds channels that allocate a response's buffer only once {@code admission} permits it. */
record AdmissionChannelBuilder(ChannelBuilder delegate, ResponseAdmission admission)
    implements ChannelBuilder {
  @Override
  public KafkaChannel buildChannel(
      String id,
      SelectionKey key,
      int maxReceiveSize,
      MemoryPool sharedPool,
      ChannelMetadataRegistry registry) {
    IntPredicate sizeCheck =
        sizeBytes ->
            admission.tryAdmitResponse(id, sizeBytes, MonotonicTime.INSTANCE.milliseconds());
    return delegate.buildChannel(id, key, maxReceiveSize, new Allocator(sizeCheck), registry);
  }

  @Override
  public void configure(Map<String, ?> settings) {
    delegate.configure(settings);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private record Allocator(IntPredicate sizeCheck) implements MemoryPool {
    @Override
    public @Nullable ByteBuffer tryAllocate(int sizeBytes) {
      return sizeCheck.test(sizeBytes) ? ByteBuffer.allocate(sizeBytes) : null;
    }

    @Override
    public void release(ByteBuffer buffer) {}

    @Override
    public long size() {
      return Long.MAX_VALUE;
    }

    @Override
    public long availableMemory() {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean isOutOfMemory() {
      return false;
    }
  }
}
