package dev.braid.core.edge;

import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.connector.RecordBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each partition, the end of the last input that has changed a task's rows in this epoch (R7).
 * Each change gets the next stamp, so that a frame carries only the changes since the last one.
 */
public final class AppliedPositions {
  private long[] offsets = new long[0];
  private int[] leaderEpochs = new int[0];
  private @Nullable SourceChecksum[] checksums = new SourceChecksum[0];
  private long[] stamps = new long[0];
  private long lastStamp;

  void recordPositions(List<InputPosition> positions) {
    for (InputPosition position : positions) {
      recordPosition(
          position.partition(), position.offset(), position.leaderEpoch(), position.checksum());
    }
  }

  void recordPosition(
      int partition, long offset, int leaderEpoch, @Nullable SourceChecksum checksum) {
    if (partition >= offsets.length) {
      offsets = Arrays.copyOf(offsets, partition + 1);
      leaderEpochs = Arrays.copyOf(leaderEpochs, partition + 1);
      checksums = Arrays.copyOf(checksums, partition + 1);
      stamps = Arrays.copyOf(stamps, partition + 1);
    }
    if (offset > offsets[partition] && leaderEpoch != RecordBatch.UNKNOWN_LEADER_EPOCH) {
      offsets[partition] = offset;
      leaderEpochs[partition] = leaderEpoch;
      checksums[partition] = checksum;
      stamps[partition] = ++lastStamp;
    }
  }

  long getLastStamp() {
    return lastStamp;
  }

  List<InputPosition> listChangesAfter(long stamp) {
    List<InputPosition> positions = new ArrayList<>();
    for (int partition = 0; partition < stamps.length; partition++) {
      if (stamps[partition] > stamp) {
        positions.add(
            new InputPosition(
                partition, offsets[partition], leaderEpochs[partition], checksums[partition]));
      }
    }
    return positions;
  }
}
