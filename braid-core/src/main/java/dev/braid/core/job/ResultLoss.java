package dev.braid.core.job;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A result partition has lost records, which may include the last rows of expired windows. No task
 * has those rows any longer. See journal/result-truncation.md.
 *
 * @param sink the index of the sink
 * @param firstEndMillis the end of the earliest such window, or {@link Horizon#NO_TIME} if unknown
 * @param lastEndMillis no such window ends later
 */
public record ResultLoss(int sink, int partition, long firstEndMillis, long lastEndMillis) {
  /** Returns one loss for each partition, which covers all that {@code losses} has for it. */
  public static List<ResultLoss> mergeLosses(Stream<ResultLoss> losses) {
    return List.copyOf(
        losses
            .collect(
                Collectors.toMap(
                    loss -> List.of(loss.sink, loss.partition),
                    loss -> loss,
                    ResultLoss::extendTo,
                    LinkedHashMap::new))
            .values());
  }

  public static List<ResultLoss> readList(ByteReader reader) {
    List<ResultLoss> losses = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      losses.add(
          new ResultLoss(
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readSignedVarLong(),
              reader.readSignedVarLong()));
    }
    return List.copyOf(losses);
  }

  public static void writeList(List<ResultLoss> losses, ByteWriter writer) {
    writer.writeVarLong(losses.size());
    for (ResultLoss loss : losses) {
      writer.writeVarLong(loss.sink);
      writer.writeVarLong(loss.partition);
      writer.writeSignedVarLong(loss.firstEndMillis);
      writer.writeSignedVarLong(loss.lastEndMillis);
    }
  }

  /** Returns whether this loss includes all windows of {@code other}, in the same partition. */
  public boolean coversLoss(ResultLoss other) {
    return sink == other.sink && partition == other.partition && extendTo(other).equals(this);
  }

  /** Returns what may be lost, for the operator. */
  public String describeRows(JobTopology job) {
    return "the last rows of expired windows that end %s %s, in partition %d of topic '%s'"
        .formatted(
            firstEndMillis == Horizon.NO_TIME
                ? "by"
                : "from " + Instant.ofEpochMilli(firstEndMillis) + " to",
            Instant.ofEpochMilli(lastEndMillis),
            partition,
            job.plan().sinks().get(sink).topic());
  }

  private ResultLoss extendTo(ResultLoss other) {
    return new ResultLoss(
        sink,
        partition,
        Math.min(firstEndMillis, other.firstEndMillis),
        Math.max(lastEndMillis, other.lastEndMillis));
  }
}
