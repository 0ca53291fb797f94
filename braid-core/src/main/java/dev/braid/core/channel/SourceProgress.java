package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.FieldCodec;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a source tells all its receivers with each frame.
 *
 * @param head at least every offset that any epoch of the source has sent (R7), or {@link
 *     #UNKNOWN_HEAD}
 * @param completeThroughMillis every record acknowledged before this time lies before {@code
 *     completeThroughOffset}; zero while unknown
 * @param sourceCount the number of partitions in the source's view of the job; a receiver that
 *     knows fewer can rely on neither of the other two claims
 * @param isCurrent whether the source has worked off the input that accumulated during its restart
 * @param hasBacklog whether the source lags by more than the backlog threshold
 * @param silentPartialTasks while a truncation is possible, the partial tasks whose cursors the
 *     source has not checked
 * @param checkProgressCount the number of statuses with {@link DeltaStatus#hasCheckProgress}
 * @param replayNumber zero from the source task, and otherwise the number of the replay task within
 *     the source's epoch
 * @param checksum covers the records that the frame was derived from
 * @param eventTimes by name of each view with a retention, as of {@code completeThroughOffset}
 */
public record SourceProgress(
    long head,
    long completeThroughMillis,
    long completeThroughOffset,
    int sourceCount,
    boolean isCurrent,
    boolean hasBacklog,
    TruncationStatus truncation,
    List<TaskId> silentPartialTasks,
    int checkProgressCount,
    int replayNumber,
    @Nullable SourceChecksum checksum,
    Map<String, EventTime> eventTimes) {
  public static final long UNKNOWN_HEAD = -1;

  public static SourceProgress decode(byte[] fields) {
    ByteReader reader = new ByteReader(fields);
    long head = reader.readSignedVarLong();
    return new SourceProgress(
        head,
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        FieldCodec.readEnum(reader, TruncationStatus.class),
        FieldCodec.readList(reader, input -> TaskId.unpack(input.readVarInt())),
        reader.readVarInt(),
        reader.readVarInt(),
        SourceChecksum.readFrom(reader, head),
        readEventTimes(reader));
  }

  /** Returns the head at which a recovering receiver may publish, or {@link #UNKNOWN_HEAD}. */
  public long getBarrierHead() {
    return truncation == TruncationStatus.CHECKING ? UNKNOWN_HEAD : head;
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeSignedVarLong(head);
    writer.writeVarLong(completeThroughMillis);
    writer.writeVarLong(completeThroughOffset);
    writer.writeVarLong(sourceCount);
    writer.writeBoolean(isCurrent);
    writer.writeBoolean(hasBacklog);
    FieldCodec.writeEnum(writer, truncation);
    FieldCodec.writeList(
        writer, silentPartialTasks, (output, task) -> output.writeVarLong(task.pack()));
    writer.writeVarLong(checkProgressCount);
    writer.writeVarLong(replayNumber);
    SourceChecksum.writeTo(checksum, head, writer);
    eventTimes.forEach(
        (view, time) -> {
          writer.writeString(view);
          writer.writeSignedVarLong(time.millis());
          writer.writeSignedVarLong(time.lastOffset());
          writer.writeSignedVarLong(time.measuredNanos());
          writer.writeSignedVarLong(time.sentNanos());
        });
    return writer.toByteArray();
  }

  private static Map<String, EventTime> readEventTimes(ByteReader reader) {
    if (!reader.hasRemaining()) {
      return Map.of();
    }
    Map<String, EventTime> times = new LinkedHashMap<>();
    while (reader.hasRemaining()) {
      times.put(
          reader.readString(),
          new EventTime(
              reader.readSignedVarLong(),
              reader.readSignedVarLong(),
              reader.readSignedVarLong(),
              reader.readSignedVarLong()));
    }
    return Collections.unmodifiableMap(times);
  }
}
