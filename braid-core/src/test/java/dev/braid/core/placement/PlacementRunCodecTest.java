package dev.braid.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlacementRunCodecTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void placementsThatDifferInAnyFieldSurviveEncoding() {
    List<TaskPlacement> placements = new ArrayList<>();
    for (int index = 0; index < 5_000; index++) {
      placements.add(
          new TaskPlacement(
              1 + random.nextInt(2),
              new TaskId(
                  random.nextBoolean() ? TaskKind.PARTIAL : TaskKind.AGGREGATE,
                  random.nextInt(2),
                  5_000 - index),
              isRare() ? 2 : 1,
              random.nextInt(2_000),
              random.nextInt(8),
              isRare() ? List.of(7) : List.of(),
              isRare() ? new Successor(9, 4, Successor.Phase.HANDOVER) : null,
              isRare() ? new CrashRecord(2, 1, 3, "cause") : null,
              isRare() ? CheckpointRecord.NONE : CheckpointRecord.HAS_CHECKPOINTS));
    }

    assertThat(
            Set.copyOf(
                PlacementRunCodec.readPlacements(new ByteReader(encodePlacements(placements)))))
        .isEqualTo(Set.copyOf(placements));
  }

  @Test
  void checkpointRecordsOfTwoViewsTakeFourBytesEach() {
    List<TaskPlacement> placements = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      placements.add(
          new TaskPlacement(
              1,
              new TaskId(TaskKind.AGGREGATE, index % 2, 19 * index),
              1,
              1_000 + index,
              0,
              List.of(),
              null,
              null,
              CheckpointRecord.HAS_CHECKPOINTS));
    }

    assertThat(encodePlacements(placements).length).isLessThan(4 * placements.size() + 40);
  }

  private boolean isRare() {
    return random.nextInt(10) == 0;
  }

  private static byte[] encodePlacements(List<TaskPlacement> placements) {
    ByteWriter writer = new ByteWriter();
    PlacementRunCodec.writePlacements(writer, placements);
    return writer.toByteArray();
  }
}
