package dev.braid.core.sink;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The input positions that a sink task's rows cover (R7). Every transaction repeats all of them,
 * because compaction can remove any record but a partition's last ones. A position of an earlier
 * leader epoch or source epoch is repeated until Kafka has shown that it still has it.
 */
final class PublishedPositions {
  private static final Comparator<InputPosition> EPOCH_ORDER =
      Comparator.<InputPosition>comparingLong(
              position -> JobOffsets.getGeneration(position.offset()))
          .thenComparingInt(InputPosition::leaderEpoch);

  private final Int2ObjectMap<InputPosition> newestByPartition = new Int2ObjectAVLTreeMap<>();
  private final PublishedInputCheck earlierEpochs;

  PublishedPositions(TaskContext context) {
    this.earlierEpochs = new PublishedInputCheck(context);
  }

  /** Adds the positions that the topic had when the task was initialized. */
  void addStoredPositions(Collection<InputPosition> positions) {
    positions.stream()
        .filter(position -> !earlierEpochs.isLossHandledBySource(position))
        .forEach(this::addPosition);
  }

  void addPosition(InputPosition position) {
    InputPosition newest = newestByPartition.getOrDefault(position.partition(), position);
    int order = EPOCH_ORDER.compare(position, newest);
    boolean isNewest = order > 0 || (order == 0 && position.offset() >= newest.offset());
    if (order != 0 || position.getSourceEpoch() != newest.getSourceEpoch()) {
      earlierEpochs.addPosition(isNewest ? newest : position);
    }
    if (isNewest) {
      newestByPartition.put(position.partition(), position);
    }
  }

  /** Returns the value of a transaction's header, which is empty if there is no position. */
  byte[] encodePositions() {
    List<InputPosition> positions = new ArrayList<>(earlierEpochs.getUncheckedPositions());
    positions.addAll(newestByPartition.values());
    ByteWriter writer = new ByteWriter();
    if (!positions.isEmpty()) {
      InputPosition.writeList(positions, writer);
    }
    return writer.toByteArray();
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    return earlierEpochs.getUncheckedPositions().isEmpty()
        ? Clock.NEVER
        : earlierEpochs.step(nowNanos);
  }

  void close() {
    earlierEpochs.close();
  }
}
