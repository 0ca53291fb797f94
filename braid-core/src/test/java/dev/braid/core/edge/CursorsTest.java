package dev.braid.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.task.Checkpointer;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CursorsTest {
  private static final int NEXT_FIELD = 77;

  @Test
  void version1CursorsHaveNoLeaderEpochUntilTheyAdvance() {
    ByteWriter version1 = new ByteWriter();
    version1.writeSizedWords(new long[] {10, 20});
    Cursors upgraded = restoreCursors(version1, 1);
    upgraded.advance(1, 25, 3);
    ByteWriter version2 = new ByteWriter();
    upgraded.capture(version2);

    Cursors restored = restoreCursors(version2, Checkpointer.LEADER_EPOCHS_VERSION);

    assertThat(restored.get(0)).isEqualTo(10);
    assertThat(restored.getLeaderEpoch(0)).isEqualTo(RecordBatch.UNKNOWN_LEADER_EPOCH);
    assertThat(restored.get(1)).isEqualTo(25);
    assertThat(restored.getLeaderEpoch(1)).isEqualTo(3);
  }

  private static Cursors restoreCursors(ByteWriter metadata, int version) {
    metadata.writeByte(NEXT_FIELD);
    ByteReader reader = new ByteReader(metadata.toByteArray());
    Cursors cursors = new Cursors(Optional.of(reader), version);
    assertThat(reader.readByte()).isEqualTo(NEXT_FIELD);
    return cursors;
  }
}
