package dev.braid.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.memory.PoolAccount;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameSplitSizeTest {
  private static final long FRAME_BYTES = 512 << 10;
  private static final long AREA_BYTES = 32 << 20;

  @Test
  void splitSizesOfManyTasksFitTheirMemoryArea() {
    long taskCount = 64;

    assertThat(taskCount * SinkTask.computeSplitBytes(FRAME_BYTES, AREA_BYTES / (2 * taskCount)))
        .isLessThanOrEqualTo(AREA_BYTES);
  }

  @Test
  void splitSizesOfAThousandTasksFitTheirMemoryArea() {
    long taskCount = 1000;
    long splitBytes = SinkTask.computeSplitBytes(FRAME_BYTES, AREA_BYTES / (2 * taskCount));

    assertThat(taskCount * splitBytes).isLessThanOrEqualTo(AREA_BYTES);
  }

  @Test
  void concurrentTransactionsOfAThousandTasksFitTheirMemoryArea() {
    MemoryPool pool = new MemoryPool(AREA_BYTES);
    List<PoolAccount> accounts = Stream.generate(() -> pool.openAccount(1)).limit(1000).toList();

    long[] sizes =
        accounts.stream()
            .mapToLong(account -> SinkTask.reserveTransactionBytes(account, FRAME_BYTES, 0))
            .toArray();

    assertThat(sizes).startsWith(FRAME_BYTES).doesNotContain(0);
    assertThat(LongStream.of(sizes).sum()).isLessThanOrEqualTo(AREA_BYTES);
  }

  @Test
  void busyTasksBorrowFreeMemoryUntilTheAreaIsFull() {
    MemoryPool pool = new MemoryPool(AREA_BYTES);
    List<PoolAccount> accounts = Stream.generate(() -> pool.openAccount(1)).limit(1000).toList();

    long[] sizes =
        accounts.stream()
            .mapToLong(account -> SinkTask.reserveTransactionBytes(account, FRAME_BYTES, 4 << 20))
            .toArray();

    assertThat(sizes).startsWith(AREA_BYTES / 4).doesNotContain(0);
    assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(AREA_BYTES);
    assertThat(LongStream.of(sizes).sum()).isLessThanOrEqualTo(AREA_BYTES);
  }

  @Test
  void taskWithEnoughMemorySplitsOnlyFramesWithUnusuallyLargeJson() {
    assertThat(SinkTask.computeSplitBytes(FRAME_BYTES, Long.MAX_VALUE)).isEqualTo(8 * FRAME_BYTES);
  }
}
