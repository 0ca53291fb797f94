package dev.braid.core.source;

import dev.braid.core.channel.SourceProgress;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.List;

/** The offset up to which a source still reads while its job stops. */
final class StopOffset {
  private StopOffset() {}

  /**
   * An earlier epoch may have sent everything before {@code initialHead}. Owners also deliver no
   * row before they have the offsets that a claim requires (R10), so it includes those unless they
   * are a backlog away from the current {@code position}.
   */
  static long computeOffset(TaskContext context, long initialHead, long position) {
    if (initialHead == SourceProgress.UNKNOWN_HEAD) {
      return initialHead;
    }
    JobTopology topology = context.getPlacement().getTopology();
    TaskId source = context.getId();
    long offset = initialHead;
    for (int sink : topology.plan().listActiveSinks()) {
      List<Long> requiredOffsets = context.getPlacement().getClaim(sink).requiredOffsets();
      if (source.index() < requiredOffsets.size()
          && topology.findGroup(topology.plan().sinks().get(sink).view()) == source.stage()) {
        offset = Math.max(offset, requiredOffsets.get(source.index()));
      }
    }
    return offset - Math.max(initialHead, position)
            <= context.getSettings().backlogThresholdOffsets()
        ? offset
        : initialHead;
  }
}
