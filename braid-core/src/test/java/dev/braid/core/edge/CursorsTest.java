package dev.braid.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.RecordBatch;
import dev.braid.core.metadata.StoredCursors;
import org.junit.jupiter.api.Test;

class CursorsTest {

  @Test
  void unknownLeaderEpochStaysUntilTheCursorAdvances() {
    int unknown = RecordBatch.UNKNOWN_LEADER_EPOCH;
    Cursors upgraded =
        new Cursors(new StoredCursors(new long[] {10, 20}, new int[] {unknown, unknown}, 0));
    upgraded.advance(1, 25, 3);

    Cursors restored = new Cursors(upgraded.captureState(0));

    assertThat(restored.get(0)).isEqualTo(10);
    assertThat(restored.getLeaderEpoch(0)).isEqualTo(RecordBatch.UNKNOWN_LEADER_EPOCH);
    assertThat(restored.get(1)).isEqualTo(25);
    assertThat(restored.getLeaderEpoch(1)).isEqualTo(3);
  }
}
