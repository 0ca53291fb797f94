package dev.braid.core.aggregate;

import dev.braid.core.channel.RowStatus;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.StoredResultState;
import dev.braid.core.metadata.StoredResultState.Entry;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a result partition that has lost its tail has lost rows of windows that the
 * owner has expired, and so cannot write again (R10). It keeps each such {@link ResultLoss} until
 * the operator has accepted it. See journal/result-truncation.md.
 */
final class ResultLossDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultLossDetector.class);

  private record SinkPartition(int sink, int partition) {}

  private final TaskContext context;
  private final Map<SinkPartition, WindowOffsets> offsetsByPartition = new LinkedHashMap<>();
  private List<ResultLoss> losses = List.of();

  ResultLossDetector(TaskContext context) {
    this.context = context;
  }

  /** Returns the losses that the operator has yet to accept. */
  List<ResultLoss> listLosses() {
    if (!losses.isEmpty()) {
      JobTopology job = context.getTopology();
      losses =
          job.repairs()
              .listUnacceptedLosses(
                  losses.stream().filter(loss -> !job.plan().sinks().get(loss.sink()).isDropped()));
    }
    return losses;
  }

  /**
   * Records that {@code sinkTask} has written rows before {@code position}, whose windows end at
   * {@code firstEndMillisByPartition} or later. That is {@link Long#MAX_VALUE} for a partition
   * without such rows, whose last leader epoch may have only markers, which compaction removes.
   */
  void recordConfirmation(
      TaskId sinkTask, IntToLongFunction firstEndMillisByPartition, ResultPosition position) {
    int[] partitions = listPartitions(sinkTask);
    for (int index = 0; index < position.offsets().length; index++) {
      long firstEndMillis = firstEndMillisByPartition.applyAsLong(partitions[index]);
      if (firstEndMillis == Long.MAX_VALUE) {
        continue;
      }
      getOffsets(sinkTask.stage(), partitions[index])
          .addEntry(
              new Entry(
                  firstEndMillis,
                  position.offsets()[index],
                  position.leaderEpochs()[index],
                  position.markerChecksums()[index]));
    }
  }

  /** Takes the {@link RowStatus#retainedPosition} of {@code sinkTask}. */
  void handleTruncation(TaskId sinkTask, ResultPosition retained, long horizonMillis) {
    int[] partitions = listPartitions(sinkTask);
    for (int index = 0; index < partitions.length; index++) {
      long firstEndMillis =
          getOffsets(sinkTask.stage(), partitions[index])
              .truncateAt(retained.offsets()[index], retained.leaderEpochs()[index]);
      if (horizonMillis != Horizon.NO_TIME && firstEndMillis <= horizonMillis) {
        ResultLoss loss =
            new ResultLoss(sinkTask.stage(), partitions[index], firstEndMillis, horizonMillis);
        LOGGER.error(
            "Task {} found that Kafka may have lost {}",
            context.getName(),
            loss.describeRows(context.getTopology()));
        addLosses(List.of(loss));
      }
    }
  }

  /** Returns the prefix that holds all recorded rows, or {@link ResultPosition#NONE}. */
  ResultPosition computePosition(TaskId sinkTask) {
    List<Optional<Entry>> lastEntries =
        Arrays.stream(listPartitions(sinkTask))
            .mapToObj(partition -> getOffsets(sinkTask.stage(), partition).findLastEntry())
            .toList();
    Optional<Entry> anyEntry = lastEntries.stream().flatMap(Optional::stream).findFirst();
    if (anyEntry.isEmpty()) {
      return ResultPosition.NONE;
    }
    long startOffset =
        JobOffsets.fromKafkaOffset(JobOffsets.getGeneration(anyEntry.get().offset()), 0);
    return new ResultPosition(
        lastEntries.stream()
            .mapToLong(last -> last.map(Entry::offset).orElse(startOffset))
            .toArray(),
        lastEntries.stream()
            .mapToInt(last -> last.map(Entry::leaderEpoch).orElse(ResultPosition.UNKNOWN_EPOCH))
            .toArray(),
        lastEntries.stream()
            .mapToInt(last -> last.map(Entry::markerChecksum).orElse(ResultPosition.NO_MARKER))
            .toArray());
  }

  StoredResultState captureState() {
    List<StoredResultState.Partition> partitions = new ArrayList<>();
    offsetsByPartition.forEach(
        (key, offsets) ->
            partitions.add(
                new StoredResultState.Partition(
                    key.sink(), key.partition(), offsets.listEntries())));
    return new StoredResultState(losses, partitions);
  }

  /** Adds the state that a checkpoint or a backup holds. */
  void restoreState(StoredResultState stored) {
    addLosses(stored.losses());
    for (StoredResultState.Partition partition : stored.partitions()) {
      partition.entries().forEach(getOffsets(partition.sink(), partition.partition())::addEntry);
    }
  }

  private void addLosses(List<ResultLoss> added) {
    losses =
        context
            .getTopology()
            .repairs()
            .listUnacceptedLosses(Stream.concat(losses.stream(), added.stream()));
  }

  private WindowOffsets getOffsets(int sink, int partition) {
    return offsetsByPartition.computeIfAbsent(
        new SinkPartition(sink, partition), key -> new WindowOffsets());
  }

  private int[] listPartitions(TaskId sinkTask) {
    return context.getTopology().results().get(sinkTask.stage()).listPartitions(sinkTask.index());
  }
}
