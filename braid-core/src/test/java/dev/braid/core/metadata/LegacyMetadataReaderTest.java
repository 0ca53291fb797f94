package dev.braid.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.ViewGroup;
import dev.braid.core.plan.JobPlan;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LegacyMetadataReaderTest {
  /** A group from before release 0.4.0 has stored a guess of its shared records. */
  @ParameterizedTest
  @CsvSource({"0, 7, 7", "1, 2, 0"})
  void sharedRejectionsOfVersion4AreExactOnlyForALaterGroup(
      int languageVersion, long sharedCount, long uncertainCount) {
    JobTopology job = SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);
    JobPlan plan =
        new JobPlan(
            job.plan().source(),
            job.plan().views().stream()
                .map(view -> view.withLanguageVersion(languageVersion))
                .toList(),
            job.plan().sinks());
    ViewGroup group = new ViewGroup(1, plan.source(), List.of(0L, 0L), false);
    // Eight empty fields precede 7 rejected records, of which 2 are shared. Four more follow.
    byte[] bytes = HexFormat.of().parseHex("00".repeat(8) + "070007" + "0200" + "00".repeat(4));

    TaskMetadata metadata =
        new LegacyMetadataReader(new ByteReader(bytes), 4)
            .readMetadata(
                job.withStages(plan, List.of(0L, 0L), job.results(), List.of(group)),
                TaskId.ofSource(1, 0));

    StoredRejections rejections = ((SourceMetadata) metadata).rejections();
    assertThat(rejections.counts().getRejectedCount()).isEqualTo(7);
    assertThat(rejections.sharedCounts().getRejectedCount()).isEqualTo(sharedCount);
    assertThat(rejections.uncertainCounts().getRejectedCount()).isEqualTo(uncertainCount);
  }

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
