package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryPool;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
  private static final int PACKET_BYTES = 1 << 10;
  private static final int LIMIT_BYTES = 16 << 20;

  @Test
  void stuckQueuesStayWithinTheirPoolAndLeaveRoomForAnother() {
    MemoryPool pool = new MemoryPool(LIMIT_BYTES);
    List<ByteBudget> stuckQueues =
        Stream.generate(() -> new ByteBudget(LIMIT_BYTES, pool)).limit(10).toList();
    for (int round = 0; round < LIMIT_BYTES / PACKET_BYTES; round++) {
      stuckQueues.forEach(queue -> queue.tryReserve(PACKET_BYTES));
    }
    long stuckBytes = pool.getUsedBytes();
    assertThat(stuckBytes).isBetween(15L << 20, (long) LIMIT_BYTES);

    ByteBudget healthyQueue = new ByteBudget(LIMIT_BYTES, pool);
    for (int index = 0; index < 400; index++) {
      assertThat(healthyQueue.tryReserve(PACKET_BYTES)).isTrue();
    }
    healthyQueue.release(400 * PACKET_BYTES);
    assertThat(pool.getUsedBytes()).isEqualTo(stuckBytes);
  }
}
