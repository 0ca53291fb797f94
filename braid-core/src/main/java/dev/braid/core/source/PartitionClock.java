package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EventTime;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.EventTimeDecoder;
import dev.braid.state.Horizon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The event time of one partition in one view (R13). It is the highest median that the times of its
 * last records have had, so no single timestamp moves it. It has no influence on routing.
 */
final class PartitionClock {
  /** At most this many offsets before the position are searched for records with a valid time. */
  static final int SEARCHED_OFFSET_COUNT = 32;

  private static final int SAMPLE_SIZE = 5;

  private final Map<InputRules, EventTimeDecoder> decoders = new EnumMap<>(InputRules.class);

  /** The times of the last records, oldest first. */
  private final LongArrayList sample;

  private long timeMillis;
  private long lastOffset = EventTime.NO_OFFSET;

  PartitionClock(SourcePlan source, WindowPlan window, Optional<ByteReader> metadata) {
    for (InputRules rules : InputRules.values()) {
      decoders.put(rules, new EventTimeDecoder(source, window, rules));
    }
    timeMillis = metadata.map(ByteReader::readSignedVarLong).orElse(Horizon.NO_TIME);
    sample = new LongArrayList(metadata.map(ByteReader::readSizedWords).orElse(new long[0]));
  }

  void captureMetadata(ByteWriter metadata) {
    metadata.writeSignedVarLong(timeMillis);
    metadata.writeSizedWords(sample.toLongArray());
  }

  /** Takes the last times among the offsets {@code [fromOffset, toOffset)} of {@code records}. */
  void observeRecords(RecordBatch records, PartitionRules rules, long fromOffset, long toOffset) {
    int previousSize = sample.size();
    int firstIndex = records.findIndex(fromOffset);
    for (int index = records.findIndex(toOffset) - 1;
        index >= firstIndex && sample.size() - previousSize < SAMPLE_SIZE;
        index--) {
      EventTimeDecoder decoder =
          Objects.requireNonNull(decoders.get(rules.getRules(records.offsets()[index])));
      long millis =
          decoder.decodeTime(
              records.valueArrays()[index],
              records.valueStarts()[index],
              records.valueLengths()[index]);
      if (millis != Horizon.NO_TIME) {
        if (sample.size() == previousSize) {
          lastOffset = records.offsets()[index];
        }
        sample.add(previousSize, millis);
      }
    }
    sample.removeElements(0, Math.max(0, sample.size() - SAMPLE_SIZE));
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
