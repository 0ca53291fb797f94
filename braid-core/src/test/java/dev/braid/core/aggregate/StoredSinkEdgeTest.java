package dev.braid.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredSinkEdgeTest {
  /** Without a leader epoch, a partition that has lost records and regrown looks intact. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void edgeWithoutLeaderEpochsComparesAllRowsWithTheWholePartition(int metadataVersion) {
    ByteWriter metadata = new ByteWriter();
    metadata.writeSizedWords(new long[] {10});
    metadata.writeBoolean(false);

    StoredSinkEdge edge =
        StoredSinkEdge.readFrom(new ByteReader(metadata.toByteArray()), metadataVersion);

    assertThat(edge.scanOffsets()).containsExactly(0);
    assertThat(edge.hasSpilledRows()).isTrue();
    assertThat(edge.spillIncludesAllRows()).isTrue();
    assertThat(edge.markGeneration()).isEqualTo(1);
    assertThat(edge.confirmedPosition().offsets()).containsExactly(10);
  }
}
