package dev.braid.core.placement;

import dev.braid.core.control.StopOutcome;
import java.util.List;

/**
 * A running job's part in the stop of the cluster. Its tasks read no new input while this record is
 * stored, and start no new epoch once it has an outcome. So the outcome is true until a write
 * removes it. See journal/stop-record.md.
 *
 * @param requestId the state version that has stored the request. Task reports name it.
 * @param outcomeVersion the state version that has stored {@code outcome}, or 0
 * @param finalOffsets by input partition, the Kafka offset below which no task needs a record. It
 *     is empty unless all tasks have a final checkpoint.
 * @param isConfirmed whether a majority of the admitted coordinators has known the outcome (R12)
 */
public record StopRecord(
    long requestId,
    StopOutcome outcome,
    long outcomeVersion,
    List<Long> finalOffsets,
    boolean isConfirmed) {

  public static StopRecord ofRequest(long stateVersion) {
    return new StopRecord(stateVersion, StopOutcome.PENDING, 0, List.of(), false);
  }

  public StopRecord withOutcome(StopOutcome newOutcome, long stateVersion, List<Long> offsets) {
    return new StopRecord(requestId, newOutcome, stateVersion, offsets, false);
  }

  public StopRecord confirmOutcome() {
    return new StopRecord(requestId, outcome, outcomeVersion, finalOffsets, true);
  }

  public boolean hasOutcome() {
    return outcome != StopOutcome.PENDING;
  }
}
