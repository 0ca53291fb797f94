package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.engine.Engine;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.pollenfeed.View;
import dev.braid.core.job.HotKeyPolicy;
import java.util.stream.IntStream;

/**
 * Clicks that make each of the first {@code sellerCount} sellers hot once, and one of its items.
 * They must be the first records of their partitions.
 *
 * <p>Each block of a partition has 4 new sellers with 25% each, which makes them hot in the next
 * block. That one starts with one more click for each, which goes to a partial task.
 */
record PastHotKeys(int sellerCount, int partitionCount) {
  private static final int BLOCK_SIZE = HotKeyPolicy.DEFAULT.blockSize();
  private static final int SELLERS_PER_BLOCK = 4;
  private static final int SAMPLE_SIZE = 200;

  long countEvents() {
    long sellersPerRound = (long) SELLERS_PER_BLOCK * partitionCount;
    long blockCount = (sellerCount + sellersPerRound - 1) / sellersPerRound;
    return sellerCount == 0 ? 0 : (blockCount * BLOCK_SIZE + SELLERS_PER_BLOCK) * partitionCount;
  }

  /** Returns the event for partition {@code index % partitionCount}. */
  Event generateEvent(long index) {
    long offset = index / partitionCount;
    long block = Math.max(0, offset - SELLERS_PER_BLOCK) / BLOCK_SIZE;
    long group = block * partitionCount + index % partitionCount;
    int seller = (int) ((group * SELLERS_PER_BLOCK + offset % SELLERS_PER_BLOCK) % sellerCount);
    return new Event(index, 0, EventType.CLICK, seller, seller * Event.ITEMS_PER_SELLER, 0, 0);
  }

  /** Returns a line with the share of a sample of the sellers that the engine has split. */
  String describeSplit(Engine engine) {
    long splitCount =
        IntStream.range(0, SAMPLE_SIZE)
            .mapToObj(
                index ->
                    engine.findKeyPath(
                        View.SELLERS, (int) ((long) index * sellerCount / SAMPLE_SIZE)))
            .filter(path -> !path.partials().isEmpty())
            .count();
    return "past_hot_keys sellers=%d split=%d%%"
        .formatted(sellerCount, 100 * splitCount / SAMPLE_SIZE);
  }
}
