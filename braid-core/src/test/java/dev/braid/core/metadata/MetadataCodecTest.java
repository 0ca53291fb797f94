package dev.braid.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.DecoderFuzzer;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.record.RejectionCounts;
import dev.braid.core.routing.StoredHotKeys;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MetadataCodecTest {
  private static final JobTopology JOB =
      SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);
  private static final StoredCursors CURSORS =
      new StoredCursors(
          new long[] {10, 20},
          new int[] {-1, 3},
          30,
          new SourceChecksum[] {null, new SourceChecksum(5, new BatchChecksum(19, 3, 6))});

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "PARTIAL", "AGGREGATE"})
  void everyFieldSurvivesEncoding(TaskKind kind) {
    TaskId task = new TaskId(kind, 0, 0);
    for (TaskMetadata expected :
        List.of(createMetadata(kind), TaskMetadata.createInitial(JOB, task))) {
      assertThat(MetadataCodec.decodeMetadata(MetadataCodec.encodeMetadata(expected), JOB, task))
          .usingRecursiveComparison()
          .withEqualsForType(
              (first, second) -> Arrays.equals(first.toByteArray(), second.toByteArray()),
              ByteWriter.class)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "PARTIAL", "AGGREGATE"})
  void mutatedMetadataIsDecodedOrRefused(TaskKind kind) {
    DecoderFuzzer.fuzzDecoder(
        MetadataCodec.encodeMetadata(createMetadata(kind)),
        bytes -> MetadataCodec.decodeMetadata(bytes, JOB, new TaskId(kind, 0, 0)));
  }

  @Test
  void refusalNamesTheVersionOrTheSection() {
    assertThatThrownBy(() -> decodeSource("7f")).hasMessageContaining("format version 127");
    assertThatThrownBy(() -> decodeSource("07"))
        .hasMessageContaining("lacks section SOURCE_OFFSETS");
    assertThatThrownBy(() -> decodeSource("077f00000000")).hasMessageContaining("section tag 127");
    assertThatThrownBy(() -> decodeSource("0701000000000100000000")).hasMessageContaining("twice");
    assertThatThrownBy(() -> decodeSource("070106000000000000000000"))
        .hasMessageContaining("1 trailing bytes");
  }

  private static TaskMetadata decodeSource(String hex) {
    return MetadataCodec.decodeMetadata(HexFormat.of().parseHex(hex), JOB, TaskId.ofSource(0));
  }

  private static TaskMetadata createMetadata(TaskKind kind) {
    return switch (kind) {
      case SOURCE -> createSource();
      case PARTIAL -> createPartial();
      default -> createOwner();
    };
  }

  private static SourceMetadata createSource() {
    return new SourceMetadata(
        new SourceOffsets(1, 2, 3, 4, 5),
        new StoredHotKeys(
            StoredHotKeys.createInitial(6, 1).history().copyThrough(7),
            List.of(new StoredHotKeys.Sample(new long[] {8}, new long[] {9}, 10)),
            new long[] {11}),
        new StoredRejections(
            new RejectionCounts(1, 12),
            new RejectionCounts(0, 13),
            new RejectionCounts(0, 3),
            List.of(new TaskStatistics.RejectedRecord(0, 14, "reason"))),
        new StoredLeaderEpochs(15, List.of(new StoredLeaderEpochs.Range(16, -1))),
        17,
        new BatchChecksum(20, 21, -22),
        List.of(new BatchChecksum(2, 3, 4)),
        List.of(new StoredClock(-18, new long[] {19})));
  }

  private static PartialMetadata createPartial() {
    return new PartialMetadata(
        CURSORS,
        new StoredChangeLog(
            1,
            List.of(new StoredChangeLog.ForgottenStamp(2, 3)),
            List.of(new StoredChangeLog.Change(new byte[] {4}, 5))),
        false,
        new StoredPartialExpiry(
            new long[] {6},
            new long[] {7},
            createCounts(8),
            new ExpiryBackup[] {ExpiryBackup.INITIAL}));
  }

  private static OwnerMetadata createOwner() {
    KeyList keys = new KeyList();
    keys.addKey(new byte[] {1, 2, 3}, 1, 2);
    StoredSinkEdge edge =
        new StoredSinkEdge(
            new long[] {4},
            true,
            false,
            5,
            ResultPosition.ofOffsets(new long[] {6}),
            OffsetRanges.NONE,
            7,
            new long[] {8},
            keys);
    StoredExpiry expiry =
        new StoredExpiry(
            9,
            10,
            11,
            12,
            false,
            true,
            new StoredExpiredCounts(
                13, new long[] {14}, 15, createCounts(16), createCounts(17), 18),
            new StoredResultState(
                List.of(new ResultLoss(0, 1, 19, 20)),
                List.of(
                    new StoredResultState.Partition(
                        0, 1, List.of(new StoredResultState.Entry(21, 22, 23, 0))))),
            new StoredExpiry.WriteTimes(new long[] {24}, new long[] {25}));
    return new OwnerMetadata(
        CURSORS,
        new StoredSlots(new long[] {26}, 27, createCounts(28, 29)),
        List.of(
            new InputPosition(38, 39, 40, new SourceChecksum(2, new BatchChecksum(41, 40, -7)))),
        new long[] {30},
        new StoredMarkers(31, List.of(List.of(new StoredMarkers.Entry(-32, 33, 34)))),
        expiry,
        List.of(
            new StoredSink(List.of(edge), null),
            new StoredSink(List.of(edge), new StoredSink.Fill(35, 36, 37))));
  }

  private static StoredWindowCounts createCounts(long... counts) {
    return new StoredWindowCounts(List.of(new StoredWindowCounts.Window(-60_000, counts)));
  }
}
