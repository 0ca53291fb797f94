package dev.braid.base.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(800);

  @Test
  void areasLeaveAReserveOfEveryHeap() {
    assertThat(MemoryBudget.forHeap(512 << 20).getTotalLimitBytes())
        .isBetween(383L << 20, 384L << 20);
    assertThat(MemoryBudget.forHeap(64 << 20).getTotalLimitBytes()).isBetween(31L << 20, 32L << 20);
  }

  @Test
  void jobsHaveEqualSharesWhateverTheirNumberOfAccounts() {
    PoolAccount single = pool.openAccount(1);
    List<PoolAccount> several = Stream.generate(() -> pool.openAccount(2)).limit(4).toList();
    several.forEach(account -> account.setUsedBytes(110));
    single.setUsedBytes(340);
    assertThat(single.getShareBytes()).isEqualTo(400);
    assertThat(single.isExceeded()).isFalse();
    assertThat(several).allMatch(PoolAccount::isExceeded);
  }

  @Test
  void jobGetsWhatASmallJobLeavesFree() {
    PoolAccount large = pool.openAccount(1);
    pool.openAccount(2).setUsedBytes(50);
    assertThat(large.getShareBytes()).isEqualTo(750);
  }

  @Test
  void reservationsOfOneJobLeaveRoomForAnother() {
    PoolAccount first = pool.openAccount(1);
    PoolAccount second = pool.openAccount(2);
    assertThat(first.tryReserve(700)).isTrue();
    assertThat(first.tryReserve(1)).isFalse();
    assertThat(second.tryReserve(50)).isTrue();
    assertThat(second.tryReserve(50)).isTrue();
    assertThat(second.tryReserve(1)).isFalse();
    assertThat(pool.getUsedBytes()).isEqualTo(800);
  }

  @Test
  void jobThatHoldsNothingReservesAnyAmount() {
    PoolAccount account = pool.openAccount(1);
    assertThat(account.tryReserve(5000)).isTrue();
    assertThat(pool.openAccount(1).tryReserve(1)).isFalse();
  }

  @Test
  void closedAccountHoldsNoBytesAndNoShare() {
    PoolAccount open = pool.openAccount(1);
    PoolAccount closed = pool.openAccount(1);
    closed.setUsedBytes(100);
    closed.close();
    closed.close();
    closed.addBytes(-100);
    assertThat(pool.getUsedBytes()).isZero();
    assertThat(open.getShareBytes()).isEqualTo(800);
  }
}
