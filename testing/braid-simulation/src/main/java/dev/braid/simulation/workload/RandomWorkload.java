package dev.braid.simulation.workload;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Produces skewed events with changing hot keys, bursts, invalid records and transactions. */
public final class RandomWorkload {
  private final SimulationContext context;
  private final SeededRandom random;
  private final SimulatedKafka kafka;
  private final EventProducer producer;
  private final int keyCount;
  private final long meanIntervalNanos;
  private final double hotShare;
  private final double hotKeyChangeRate;
  private final double burstRate;
  private final double invalidRate;
  private final double transactionRate;
  private final boolean isKeyed;
  private final int[] hotKeys;
  private final @Nullable RandomEventTimes eventTimes;
  private int idlePartition = -1;
  private double erasureRate;
  private boolean isStopped;

  public RandomWorkload(
      SimulationContext context,
      SimulatedKafka kafka,
      EventProducer producer,
      int viewCount,
      boolean hasWindows) {
    this.context = context;
    this.random = context.random().split();
    this.kafka = kafka;
    this.producer = producer;
    keyCount = random.chooseInt(3, 12, 40, 300);
    meanIntervalNanos = random.chooseInt(10, 25, 25, 80, 300) * MILLISECOND;
    hotShare = random.chooseDouble(0, 0.25, 0.5, 0.9);
    hotKeyChangeRate = random.chooseDouble(0.003, 0.02, 0.1);
    burstRate = random.chooseDouble(0, 0.01, 0.03);
    invalidRate = random.chooseDouble(0, 0.02, 0.2);
    transactionRate = random.chooseDouble(0, 0, 0.1, 0.9);
    isKeyed = random.drawChance(0.3);
    hotKeys = new int[viewCount];
    eventTimes = hasWindows ? new RandomEventTimes(context, random) : null;
  }

  /** Lets some records erase their keys, which keep getting events. */
  public void enableErasures() {
    erasureRate = random.chooseDouble(0.003, 0.01, 0.05);
  }

  public void startProducing() {
    if (!isStopped) {
      produceRecords(random.drawChance(burstRate) ? (int) random.drawLogUniform(5, 100) : 1);
      context.scheduler().schedule(random.nextLong(2 * meanIntervalNanos), this::startProducing);
    }
  }

  /** Stops producing, and ends every open transaction. */
  public void stopProducing() {
    isStopped = true;
    for (int partition = 0; partition < kafka.getInputLogs().size(); partition++) {
      producer.endTransaction(partition, random.nextBoolean());
    }
  }

  /** Appends {@code recordCount} records at once. */
  public void produceRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      produceRecord();
    }
  }

  private void produceRecord() {
    List<KeyHistory> keys = new ArrayList<>();
    for (int view = 0; view < hotKeys.length; view++) {
      keys.add(drawKey(view));
    }
    int partition = drawPartition(keys.get(0));
    boolean isTransactional = random.drawChance(transactionRate);
    if (isTransactional && !kafka.getInputLogs().get(partition).hasOpenTransaction()) {
      boolean isCommitted = random.drawChance(0.7);
      context
          .scheduler()
          .schedule(
              random.drawLogUniform(MILLISECOND, SECOND),
              () -> producer.endTransaction(partition, isCommitted));
    }
    if (random.drawChance(invalidRate)) {
      producer.produceInvalidRecord(partition, isTransactional);
    } else if (erasureRate > 0 && random.drawChance(erasureRate)) {
      producer.produceErasure(partition, keys, isTransactional);
    } else {
      producer.produceEvent(
          partition,
          keys,
          isTransactional,
          eventTimes == null ? 0 : eventTimes.drawTime(partition));
    }
  }

  /** A key whose rows can identify no more events is replaced by the next one in its series. */
  private KeyHistory drawKey(int view) {
    if (random.drawChance(hotKeyChangeRate)) {
      hotKeys[view] = random.nextInt(keyCount);
    }
    double rank = random.nextDouble();
    int index = random.drawChance(hotShare) ? hotKeys[view] : (int) (keyCount * rank * rank);
    while (!producer.hasCapacity(producer.getEventKey(view, "k" + index))) {
      index += keyCount;
    }
    return producer.getEventKey(view, "k" + index);
  }

  private int drawPartition(KeyHistory key) {
    int partitionCount = kafka.getInputLogs().size();
    if (random.drawChance(0.01)) {
      idlePartition = random.nextInt(2 * partitionCount);
    }
    int partition =
        Math.floorMod(isKeyed ? key.getName().hashCode() : random.nextInt(), partitionCount);
    return partition == idlePartition ? (partition + 1) % partitionCount : partition;
  }
}
