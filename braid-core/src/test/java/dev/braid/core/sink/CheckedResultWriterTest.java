package dev.braid.core.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition has lost the offsets from 5 on, and has regrown to 20 under leader epoch 1. */
class CheckedResultWriterTest {
  private static final long[] CONFIRMED_OFFSETS = {10};

  @Test
  void truncationIsFoundWithALeaderEpoch() {
    assertThat(findRetainedOffsets(new ResultPosition(CONFIRMED_OFFSETS, new int[] {0})))
        .containsExactly(5);
  }

  private static long[] findRetainedOffsets(ResultPosition confirmed) {
    List<ResultPosition> replies = new ArrayList<>();
    Callback<ResultPosition> callback = Callback.of(replies::add, failure -> fail(failure));
    CheckedResultWriter writer = new CheckedResultWriter(new RegrownPartition());
    writer.initialize(callback);
    writer.findTruncation(confirmed, callback);
    return replies.get(1).offsets();
  }

  private static final class RegrownPartition implements ResultWriter {
    @Override
    public void initialize(Callback<long[]> callback) {
      callback.handleSuccess(new long[] {20});
    }

    @Override
    public void findEpochEnds(int[] leaderEpochs, Callback<ResultPosition> callback) {
      int epoch = Math.min(leaderEpochs[0], 1);
      callback.handleSuccess(
          new ResultPosition(new long[] {epoch == 0 ? 5 : 20}, new int[] {epoch}));
    }

    @Override
    public void commitBatch(ResultBatch batch, Callback<long[]> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void scanRecords(
        long[] fromOffsets, long[] toOffsets, RecordVisitor visitor, Callback<Long> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
