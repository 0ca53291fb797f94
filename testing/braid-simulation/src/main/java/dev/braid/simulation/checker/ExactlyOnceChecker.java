package dev.braid.simulation.checker;

import dev.braid.core.job.ResultLoss;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.DecodedRow;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.state.KeyTime;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** P1: no row counts an event twice, and in the end every acknowledged event is counted. */
public final class ExactlyOnceChecker {
  private final EventProducer producer;
  private final BitSet partitionsWithLoss = new BitSet();
  private final List<SinkPlan> sinks;
  private final LateSinks lateSinks;
  private final ErasureChecker erasure;
  private final DroppedStages droppedStages;
  private final Set<KeyHistory> expiredKeys = new HashSet<>();
  private final Map<KeyHistory, DecodedRow> lastReadRows = new HashMap<>();
  private final Map<TopicKey, DecodedRow> lastResultRows = new HashMap<>();

  /** The last rows before Kafka lost them. Those of expired windows cannot be written again. */
  private final Map<TopicKey, DecodedRow> forgottenResultRows = new HashMap<>();

  private final Map<TopicKey, Integer> resultPartitions = new HashMap<>();

  /** The keys whose {@link #forgottenResultRows} the operator knows to be lost. */
  private final Set<TopicKey> keysWithKnownLoss = new HashSet<>();

  ExactlyOnceChecker(
      EventProducer producer,
      List<SinkPlan> sinks,
      LateSinks lateSinks,
      ErasureChecker erasure,
      DroppedStages droppedStages) {
    this.droppedStages = droppedStages;
    this.erasure = erasure;
    this.lateSinks = lateSinks;
    this.producer = producer;
    this.sinks = sinks;
  }

  public void checkObservation(Observation observation) {
    DecodedRow row = observation.row();
    if (!row.repeatedEvents().isEmpty()) {
      throw new Violation(
          ExactlyOnceChecker.class,
          observation + " repeats " + observation.key().describeEvents(row.repeatedEvents()));
    }
    if (row.version() != row.events().cardinality()) {
      throw new Violation(
          ExactlyOnceChecker.class,
          observation + " covers " + row.events().cardinality() + " distinct events");
    }
    if (observation instanceof Observation.Result result) {
      lastResultRows.put(result.getTopicKey(), row);
      resultPartitions.put(result.getTopicKey(), result.partition());
    } else if (observation instanceof Observation.Read read && read.isAvailable()) {
      lastReadRows.put(observation.key(), row);
      if (read.isExpired()) {
        expiredKeys.add(read.key());
      }
    }
  }

  /** Returns the version of the key's last row in the topic of {@code sink}, or 0 without one. */
  public long getLastResultVersion(int sink, KeyHistory key) {
    DecodedRow row = lastResultRows.get(new TopicKey(sink, key));
    return row == null ? 0 : row.version();
  }

  /** Checks that a source counts no more rejected records than its partition has. */
  public void checkRejectedCount(int partition, long rejectedCount) {
    if (rejectedCount > producer.countInvalidRecords(partition)) {
      throw new Violation(ExactlyOnceChecker.class, describeRejections(partition, rejectedCount));
    }
  }

  /** Declares that the count of rejected records may lack some of the partition. */
  public void permitLostRejections(int partition) {
    partitionsWithLoss.set(partition);
  }

  /** Declares that this job starts from the state of the job of {@code original}. */
  public void inheritLostRejections(ExactlyOnceChecker original) {
    partitionsWithLoss.or(original.partitionsWithLoss);
  }

  /** Makes {@link #findOmission} ignore the reads so far. */
  public void forgetReads() {
    lastReadRows.clear();
  }

  /** Declares that the operator has accepted {@code loss}, of a view with {@code window}. */
  public void permitResultLoss(ResultLoss loss, WindowPlan window) {
    KeyTime windowEnd = WindowKey.createEndParser(window);
    resultPartitions.forEach(
        (topicKey, partition) -> {
          if (topicKey.sink() == loss.sink()) {
            byte[] key = topicKey.key().encodeKey();
            long endMillis = windowEnd.getTime(key, 0, key.length);
            if (loss.coversLoss(new ResultLoss(loss.sink(), partition, endMillis, endMillis))) {
              keysWithKnownLoss.add(topicKey);
            }
          }
        });
  }

  /** Declares that the result topics were deleted, which stops their sinks until a repair. */
  public void permitLossOfAllResults() {
    keysWithKnownLoss.addAll(resultPartitions.keySet());
  }

  /** Declares that the result topics are empty again. */
  public void forgetResults() {
    lastResultRows.forEach(
        (key, row) ->
            forgottenResultRows.merge(
                key, row, BinaryOperator.maxBy(Comparator.comparingLong(DecodedRow::version))));
    lastResultRows.clear();
    erasure.forgetResults();
  }

  /**
   * Describes an acknowledged record that is not yet counted everywhere, or returns null.
   *
   * @param rejectedCounts the number of rejected records that each partition's source reports
   */
  public @Nullable String findOmission(long[] rejectedCounts) {
    for (KeyHistory key : producer.getKeys()) {
      if (erasure.isErased(key) || droppedStages.hasView(key.getView())) {
        continue;
      }
      BitSet acknowledged = key.selectEvents(key::isTimely);
      acknowledged.andNot(key.getLostEvents());
      BitSet missing = findMissingEvents(lastReadRows.get(key), acknowledged);
      if (!missing.isEmpty() && !expiredKeys.contains(key)) {
        return "reads of " + key + " lack " + key.describeEvents(missing);
      }
      for (int sink = 0; sink < sinks.size(); sink++) {
        DecodedRow lastRow = lastResultRows.get(new TopicKey(sink, key));
        if (droppedStages.hasSink(sink)
            || (lastRow == null && lateSinks.mayOmit(sink, key) && expiredKeys.contains(key))) {
          continue;
        }
        missing = findMissingEvents(lastRow, acknowledged);
        DecodedRow forgottenRow = forgottenResultRows.get(new TopicKey(sink, key));
        if (expiredKeys.contains(key) && keysWithKnownLoss.contains(new TopicKey(sink, key))) {
          missing = findMissingEvents(forgottenRow, missing);
        } else if (forgottenRow != null && missing.isEmpty()) {
          // A late event need not be counted, but it must stay once a row has included it.
          missing = findMissingEvents(lastRow, forgottenRow.events());
        }
        if (sinks.get(sink).view() == key.getView() && !missing.isEmpty()) {
          return "results" + sink + " of " + key + " lack " + key.describeEvents(missing);
        }
      }
    }
    for (int partition = 0; partition < rejectedCounts.length; partition++) {
      if (rejectedCounts[partition] != producer.countInvalidRecords(partition)
          && !partitionsWithLoss.get(partition)) {
        return describeRejections(partition, rejectedCounts[partition]);
      }
    }
    return null;
  }

  private static BitSet findMissingEvents(@Nullable DecodedRow row, BitSet expected) {
    return row == null ? expected : row.findMissingEvents(expected);
  }

  private String describeRejections(int partition, long rejectedCount) {
    return "partition %d has %d invalid records, but its source rejected %d"
        .formatted(partition, producer.countInvalidRecords(partition), rejectedCount);
  }
}
