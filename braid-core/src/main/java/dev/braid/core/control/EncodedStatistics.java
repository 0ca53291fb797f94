package dev.braid.core.control;

import java.util.Arrays;

/** The statistics of one worker's tasks, in the form of {@link StatisticsCodec}. */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedStatistics(byte[] bytes) {
  @Override
  public boolean equals(Object other) {
    return other instanceof EncodedStatistics statistics && Arrays.equals(bytes, statistics.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
