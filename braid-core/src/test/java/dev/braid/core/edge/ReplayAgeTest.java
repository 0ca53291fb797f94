package dev.braid.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.connector.BatchChecksum;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ReplayAgeTest {
  private static final long NOW_MILLIS = 1_000_000;
  private static final int START_POSITION = 50;

  private final Clock clock =
      new Clock() {
        @Override
        public long getNanos() {
          return 0;
        }

        @Override
        public long getWallMillis() {
          return NOW_MILLIS;
        }
      };

  private final ReplayAge age = createAge(1000, NOW_MILLIS - 40_000);

  @Test
  void onlyTheEndOfAFrameWithTheWholeReplayIsUnpublished() {
    for (long head : new long[] {5000, SourceProgress.UNKNOWN_HEAD}) {
      IntToLongFunction times =
          age.estimateTimes(0, createFrame(1000, 5000), head, createChecksum(1));

      assertThat(times.applyAsLong(START_POSITION)).isEqualTo(ReplayAge.PUBLISHED);
      assertThat(times.applyAsLong(START_POSITION + 84)).isEqualTo(ReplayAge.PUBLISHED);
      assertThat(times.applyAsLong(START_POSITION + 90)).isEqualTo(NOW_MILLIS - 4000);
    }
  }

  @Test
  void bothEndsOfARestartedSourcesFrameAreUnpublished() {
    IntToLongFunction times =
        age.estimateTimes(0, createFrame(1000, 5000), 5000, createChecksum(2));

    assertThat(times.applyAsLong(START_POSITION + 10)).isEqualTo(NOW_MILLIS - 4000);
    assertThat(times.applyAsLong(START_POSITION + 50)).isEqualTo(ReplayAge.PUBLISHED);
    assertThat(times.applyAsLong(START_POSITION + 90)).isEqualTo(NOW_MILLIS - 4000);
  }

  @Test
  void aFrameFarFromTheHeadIsPublished() {
    IntToLongFunction times =
        age.estimateTimes(0, createFrame(1000, 3000), 5000, createChecksum(1));

    assertThat(times.applyAsLong(START_POSITION + 99)).isEqualTo(ReplayAge.PUBLISHED);
  }

  @Test
  void aCheckpointWithoutATimeCountsAsOneMinuteOld() {
    IntToLongFunction times =
        createAge(0, 0).estimateTimes(0, createFrame(0, 6000), 6000, createChecksum(1));

    assertThat(times.applyAsLong(START_POSITION + 95)).isEqualTo(NOW_MILLIS - 3000);
  }

  @Test
  void anAddedPartitionIsUnpublished() {
    IntToLongFunction times = age.estimateTimes(1, createFrame(0, 100), 5000, createChecksum(1));

    assertThat(times.applyAsLong(START_POSITION)).isEqualTo(NOW_MILLIS);
  }

  private ReplayAge createAge(long cursor, long checkpointMillis) {
    return new ReplayAge(
        clock, new long[] {cursor}, new SourceChecksum[] {createChecksum(1)}, checkpointMillis);
  }

  private static SourceChecksum createChecksum(int sourceEpoch) {
    return new SourceChecksum(sourceEpoch, new BatchChecksum(0, 0, 0));
  }

  private static DeltaFrame createFrame(long fromOffset, long toOffset) {
    return new DeltaFrame(
        1, fromOffset, toOffset, 0, new ByteReader(new byte[200], START_POSITION, 100));
  }
}
