package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.CheckpointId;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of an object under a task's prefix. No two objects of a task ever share a name.
 *
 * @param sequence the checkpoint that the object is, or the first one that can reference it;
 *     sequences start at 1 and continue across epochs
 * @param part 0 for a checkpoint object, and otherwise a segment number unique within the epoch
 */
public record ObjectName(int epoch, long sequence, long part) implements Comparable<ObjectName> {
  private static final Pattern PATTERN =
      Pattern.compile("([0-9]{10})-([0-9]{12})(?:\\.checkpoint|-([1-9][0-9]{0,17})\\.run)");
  private static final Comparator<ObjectName> ORDER =
      Comparator.comparingInt(ObjectName::epoch)
          .thenComparingLong(ObjectName::sequence)
          .thenComparingLong(ObjectName::part);

  public static ObjectName ofCheckpoint(CheckpointId id) {
    return new ObjectName(id.epoch(), id.sequence(), 0);
  }

  /** Parses a name without its prefix. The result is empty for a name that no store writes. */
  public static Optional<ObjectName> parseName(String name) {
    Matcher matcher = PATTERN.matcher(name);
    if (!matcher.matches() || Long.parseLong(matcher.group(1)) > Integer.MAX_VALUE) {
      return Optional.empty();
    }
    String part = matcher.group(3);
    return Optional.of(
        new ObjectName(
            Integer.parseInt(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            part == null ? 0 : Long.parseLong(part)));
  }

  static ObjectName readFrom(ByteReader reader) {
    return new ObjectName(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeVarLong(sequence);
    writer.writeVarLong(part);
  }

  public boolean isCheckpoint() {
    return part == 0;
  }

  public CheckpointId getCheckpointId() {
    return new CheckpointId(epoch, sequence);
  }

  @Override
  public int compareTo(ObjectName other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    String stem = padNumber(epoch, 10) + "-" + padNumber(sequence, 12);
    return isCheckpoint() ? stem + ".checkpoint" : stem + "-" + part + ".run";
  }

  private static String padNumber(long number, int digitCount) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
  }
}
