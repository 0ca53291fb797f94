package dev.braid.core.aggregate;

import static dev.braid.core.aggregate.MarkerSet.ALL_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.Marker;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.metadata.StoredMarkers;
import dev.braid.core.metadata.StoredMarkers.Entry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutstandingMarkersTest {
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);

  private final OutstandingMarkers markers =
      new OutstandingMarkers(TOPOLOGY, new TaskId(TaskKind.AGGREGATE, 0, 0));

  @BeforeEach
  void setTopology() {
    markers.handleTopology(TOPOLOGY);
  }

  @Test
  void markerLastsUntilItsPartialTaskCoversTheWholeBlock() {
    markers.addMarker(1, new Marker(7, 1));

    markers.removeCoveredMarkers(0, new long[] {9000});
    markers.removeCoveredMarkers(0, new long[] {9000, 4095});
    markers.removeCoveredMarkers(1, new long[] {9000, 9000});
    assertThat(markers.hasMarkers(0)).isTrue();

    markers.removeCoveredMarkers(0, new long[] {0, 4096});
    assertThat(markers.hasMarkers(0)).isFalse();
  }

  @Test
  void checkpointWithoutMarkersMarksAllKeysWhereAnyMayHaveBeenSplit() {
    markers.markEarlierInput(new long[] {5000, 2048}, TOPOLOGY);
    SnapshotBarrier barrier = new SnapshotBarrier(2, /* isFirstEpoch= */ false);
    barrier.passHeads(markers);

    assertThat(markers.captureMarkers().entriesByCandidate())
        .containsExactly(
            List.of(new Entry(ALL_KEYS, 0, 6144)), List.of(new Entry(ALL_KEYS, 0, 5000)));
    barrier.recordSnapshot(0);
    assertThat(barrier.isPassedForUnmarkedKeys()).isFalse();
    barrier.recordSnapshot(1);
    assertThat(barrier.isPassedForUnmarkedKeys()).isTrue();
  }

  @Test
  void markerIsCapturedForItsCandidateWithTheEndOfItsBlock() {
    markers.addMarker(1, new Marker(-1, 2));

    assertThat(markers.captureMarkers())
        .isEqualTo(new StoredMarkers(0, List.of(List.of(), List.of(new Entry(-1, 1, 6144)))));
  }
}
