package dev.braid.core.host;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.FieldCodec;
import dev.braid.core.task.FinalCheckpoint;

/**
 * A task's answer to a request to prepare for the stop of its job.
 *
 * @param requestId the {@link TaskAssignment#stopRequestId} that it answers. A task continues after
 *     an abandoned shutdown, so an answer to an earlier request proves nothing.
 * @param offsetSum the sum of the input offsets that a complete {@code checkpoint} covers, or 0
 * @param sinkVersion an owner's sum of its sink tasks' epochs, a sink task's rebuild count, or 0.
 *     Rows count as delivered only while it is current.
 * @param activityCount rises every few seconds while the task works, also within one stage
 */
public record StopProgress(
    long requestId,
    FinalCheckpoint checkpoint,
    long offsetSum,
    long sinkVersion,
    int activityCount) {
  public static final long NO_REQUEST = 0;

  /** A cancellation is never withdrawn, so its answers count for every shutdown too. */
  public static final long CANCELLATION = Long.MAX_VALUE;

  public static final StopProgress NONE =
      new StopProgress(NO_REQUEST, FinalCheckpoint.PENDING, 0, 0, 0);

  public static StopProgress readFrom(ByteReader reader) {
    return new StopProgress(
        reader.readVarLong(),
        FieldCodec.readEnum(reader, FinalCheckpoint.class),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(requestId);
    FieldCodec.writeEnum(writer, checkpoint);
    writer.writeSignedVarLong(offsetSum);
    writer.writeVarLong(sinkVersion);
    writer.writeVarLong(activityCount);
  }

  /** Returns the same progress as an answer to {@code newRequestId}. */
  StopProgress withRequestId(long newRequestId) {
    return newRequestId == NO_REQUEST
        ? NONE
        : new StopProgress(newRequestId, checkpoint, offsetSum, sinkVersion, activityCount);
  }

  StopProgress countActivity() {
    return new StopProgress(requestId, checkpoint, offsetSum, sinkVersion, activityCount + 1);
  }
}
