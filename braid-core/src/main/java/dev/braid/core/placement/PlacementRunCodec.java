package dev.braid.core.placement;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.TaskId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The form in which workers receive placements. Every worker receives every placement, and most
 * differ from the previous one of their stage only in index, session and loop. Those take about 4
 * bytes, in place of 12 to 15.
 */
final class PlacementRunCodec {
  /** In place of an index difference, it precedes a complete placement. */
  private static final int RUN_START = 0;

  private static final Comparator<TaskPlacement> STAGE_ORDER =
      Comparator.comparingInt(TaskPlacement::jobId)
          .thenComparingInt(placement -> TaskTable.getStageKey(placement.task()))
          .thenComparingInt(placement -> placement.task().index());

  private PlacementRunCodec() {}

  /** Writes {@code placements}, whose keys are distinct, in the order of their stages. */
  static void writePlacements(ByteWriter writer, List<TaskPlacement> placements) {
    writer.writeVarLong(placements.size());
    TaskPlacement previous = null;
    for (TaskPlacement placement : placements.stream().sorted(STAGE_ORDER).toList()) {
      int indexDifference =
          previous == null ? RUN_START : placement.task().index() - previous.task().index();
      if (previous != null
          && indexDifference > 0
          && placement.equals(
              continueRun(previous, indexDifference, placement.session(), placement.loop()))) {
        writer.writeVarLong(indexDifference);
        writer.writeVarLong(placement.session());
        writer.writeVarLong(placement.loop());
      } else {
        writer.writeVarLong(RUN_START);
        StateCodec.writeTask(writer, placement);
      }
      previous = placement;
    }
  }

  static List<TaskPlacement> readPlacements(ByteReader reader) {
    int count = reader.readCount();
    List<TaskPlacement> placements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      int indexDifference = reader.readVarInt();
      if (indexDifference == RUN_START) {
        placements.add(StateCodec.readTask(reader, StateCodec.FORMAT_VERSION));
      } else if (index == 0) {
        throw new FormatException("the first placement has index difference " + indexDifference);
      } else {
        placements.add(
            continueRun(
                placements.get(index - 1),
                indexDifference,
                reader.readVarInt(),
                reader.readVarInt()));
      }
    }
    return Collections.unmodifiableList(placements);
  }

  private static TaskPlacement continueRun(
      TaskPlacement previous, int indexDifference, int session, int loop) {
    TaskId task = previous.task();
    return new TaskPlacement(
        previous.jobId(),
        new TaskId(task.kind(), task.stage(), task.index() + indexDifference),
        previous.epoch(),
        session,
        loop,
        previous.unfencedSessions(),
        previous.successor(),
        previous.crash(),
        previous.checkpoints());
  }
}
