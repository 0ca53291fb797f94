package dev.braid.core.source;

import dev.braid.core.channel.EventTime;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.metadata.StoredClock;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.EventTimeDecoder;
import dev.braid.state.Horizon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The event time of one partition in one view (R13). It is the highest median that the times of its
 * last records have had, so no single timestamp moves it. It has no influence on routing.
 */
final class PartitionClock {
  private static final int SAMPLE_SIZE = 5;

  private final int view;
  private final Map<InputRules, EventTimeDecoder> decoders = new EnumMap<>(InputRules.class);

  /** The times of the last records, oldest first. */
  private final LongArrayList sample;

  private long timeMillis;
  private long lastOffset = EventTime.NO_OFFSET;

  PartitionClock(int view, StoredClock stored) {
    this.view = view;
    timeMillis = stored.timeMillis();
    sample = new LongArrayList(stored.sampleMillis());
  }

  StoredClock captureState() {
    return new StoredClock(timeMillis, sample.toLongArray());
  }

  /**
   * Takes the last times among the offsets {@code [fromOffset, toOffset)} of {@code batches}. It
   * evaluates nothing for a dropped view, whose functions may be gone.
   */
  void observeRecords(
      JobPlan plan,
      List<RecordBatch> batches,
      PartitionRules rules,
      long fromOffset,
      long toOffset) {
    if (plan.views().get(view).isDropped()) {
      return;
    }
    if (decoders.isEmpty()) {
      WindowPlan window = Objects.requireNonNull(plan.views().get(view).window());
      for (InputRules version : InputRules.values()) {
        decoders.put(version, new EventTimeDecoder(plan, window, version));
      }
    }
    int previousSize = sample.size();
    for (int index = batches.size() - 1; index >= 0; index--) {
      insertTimes(batches.get(index), rules, fromOffset, toOffset, previousSize);
    }
    sample.removeElements(0, Math.max(0, sample.size() - SAMPLE_SIZE));
  }

  /** Inserts valid times at {@code previousSize}, newest first, until they fill a whole sample. */
  private void insertTimes(
      RecordBatch records, PartitionRules rules, long fromOffset, long toOffset, int previousSize) {
    int firstIndex = records.findIndex(fromOffset);
    for (int index = records.findIndex(toOffset) - 1;
        index >= firstIndex && sample.size() - previousSize < SAMPLE_SIZE;
        index--) {
      lastOffset = Math.max(lastOffset, records.offsets()[index]);
      EventTimeDecoder decoder =
          Objects.requireNonNull(decoders.get(rules.getRules(records.offsets()[index])));
      decoder.setSchemas(records.schemas());
      long millis =
          decoder.decodeTime(
              records.valueArrays()[index],
              records.valueStarts()[index],
              records.valueLengths()[index]);
      if (millis != Horizon.NO_TIME) {
        sample.add(previousSize, millis);
      }
    }
  }

  /**
   * Raises the time to the sample's lower median, but not past {@code wallMillis}, and returns it.
   */
  long advanceTime(long wallMillis) {
    if (sample.size() > 1) {
      long[] sorted = sample.toLongArray();
      Arrays.sort(sorted);
      timeMillis = Math.max(timeMillis, Math.min(sorted[(sorted.length - 1) / 2], wallMillis));
    }
    return timeMillis;
  }

  /** Returns the {@link EventTime#lastOffset}. */
  long getLastOffset() {
    return lastOffset;
  }
}
