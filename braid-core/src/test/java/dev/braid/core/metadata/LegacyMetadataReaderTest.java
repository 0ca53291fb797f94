package dev.braid.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LegacyMetadataReaderTest {
  @Test
  void version1CursorsHaveNoLeaderEpochs() {
    ByteWriter metadata = new ByteWriter();
    metadata.writeSizedWords(new long[] {10, 20});

    StoredCursors cursors =
        new LegacyMetadataReader(new ByteReader(metadata.toByteArray()), 1).readCursors();

    assertThat(cursors.offsets()).containsExactly(10, 20);
    assertThat(cursors.leaderEpochs()).hasSize(2).containsOnly(RecordBatch.UNKNOWN_LEADER_EPOCH);
  }

  /** Without a leader epoch, a partition that has lost records and regrown looks intact. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void edgeWithoutLeaderEpochsComparesAllRowsWithTheWholePartition(int metadataVersion) {
    ByteWriter metadata = new ByteWriter();
    metadata.writeSizedWords(new long[] {10});
    metadata.writeBoolean(false);
    metadata.writeVarLong(0);

    StoredSinkEdge edge =
        new LegacyMetadataReader(new ByteReader(metadata.toByteArray()), metadataVersion)
            .readSinkEdge();

    assertThat(edge.scanOffsets()).containsExactly(0);
    assertThat(edge.hasSpilledRows()).isTrue();
    assertThat(edge.spillIncludesAllRows()).isTrue();
    assertThat(edge.markGeneration()).isEqualTo(1);
    assertThat(edge.confirmedPosition().offsets()).containsExactly(10);
  }
}
