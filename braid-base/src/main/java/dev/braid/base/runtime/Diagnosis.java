package dev.braid.base.runtime;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;

/**
 * What a {@link PermanentFailureException} means for a repair. Only failures to read input have a
 * partition and offsets.
 *
 * @param fromOffset the first offset that cannot be read
 * @param toOffset where reading can resume
 * @param sentOffset no epoch of the source has sent this offset or a later one
 * @param leaderEpoch the leader epoch in which a source has read the record before the loss, or -1
 * @param lastRead the end of the lost records that the job is known to have read
 * @param headStatus what a source that has lost input knows about {@code sentOffset}
 */
public record Diagnosis(
    Kind kind,
    int partition,
    long fromOffset,
    long toOffset,
    long sentOffset,
    int leaderEpoch,
    LogPosition lastRead,
    HeadStatus headStatus) {
  public static final Diagnosis EXTERNAL = ofKind(Kind.EXTERNAL);

  /** The order is part of the wire format, and both it and the names are stored. */
  public enum Kind {
    /** Nothing is lost. The operator removes the cause, such as a missing jar. */
    EXTERNAL,
    /** The task's checkpoints are corrupt or missing. A range is one that its replay lacks. */
    STATE_LOST,
    /** Retention has deleted the range. */
    DELETED,
    /** The range is compacted, malformed or too large, or a function fails on it. */
    UNREADABLE,
    /** Kafka has lost the records from {@code toOffset} on, and no task has their replacements. */
    TRUNCATED,
    /**
     * Like {@link #TRUNCATED}, at an unknown offset. Tasks may have replacements below {@code
     * sentOffset}.
     */
    DIVERGED,
    /** The topic was deleted or recreated, or a result topic has gained partitions. */
    TOPIC_CHANGED,
    /** A user-defined function has failed, and no single record is known as the cause. */
    FUNCTION_FAILED,
    /** Only earlier releases reported this, for a checkpoint before an acknowledged one. */
    STATE_OUTDATED,
    /** A result topic belongs to another cluster, whose store this cluster has a copy of. */
    TOPIC_IN_USE,
    /** A rebuilt task cannot restore its horizon, or its count of expired events. */
    EXPIRY_LOST,
    /** A result partition has lost rows of expired windows. This one stops no task. */
    EXPIRED_ROWS_LOST,
    /** An owner's state predates the reset of a partial task, whose events no replay restores. */
    SPLIT_EVENTS_LOST,
    /** The replay from the restored checkpoint would cross a range that a source omits. */
    STATE_PRECEDES_GAP,
    /**
     * Nothing shows whether an owner without a checkpoint has expired windows before an upgrade.
     */
    EXPIRY_UNKNOWN
  }

  /** The order is stored. Formats 5 and 6 have the first two, as a boolean. */
  public enum HeadStatus {
    /** Tasks may have published lost records that no cursor covers. */
    UNKNOWN,
    /** No task has published the record at {@code sentOffset} or a later one. */
    KNOWN,
    /** Also, both checkpoints of every receiver are at {@code sentOffset}. */
    SAVED
  }

  public Diagnosis(Kind kind, int partition, long fromOffset, long toOffset, long sentOffset) {
    this(
        kind,
        partition,
        fromOffset,
        toOffset,
        sentOffset,
        -1,
        LogPosition.NONE,
        HeadStatus.UNKNOWN);
  }

  public static Diagnosis ofKind(Kind kind) {
    return ofRange(kind, 0, 0);
  }

  public static Diagnosis ofRange(Kind kind, long fromOffset, long toOffset) {
    return new Diagnosis(kind, 0, fromOffset, toOffset, Long.MAX_VALUE);
  }

  public static Diagnosis readFrom(ByteReader reader) {
    return new Diagnosis(
        readConstant(reader, Kind.values(), "kind"),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        (int) reader.readSignedVarLong(),
        new LogPosition(reader.readVarLong(), (int) reader.readSignedVarLong()),
        readConstant(reader, HeadStatus.values(), "head status"));
  }

  public Diagnosis withLastRead(LogPosition position) {
    return new Diagnosis(
        kind, partition, fromOffset, toOffset, sentOffset, leaderEpoch, position, headStatus);
  }

  public Diagnosis withHead(long headOffset, HeadStatus status) {
    return new Diagnosis(
        kind, partition, fromOffset, toOffset, headOffset, leaderEpoch, lastRead, status);
  }

  public boolean isTruncation() {
    return kind == Kind.TRUNCATED || kind == Kind.DIVERGED;
  }

  /** Writes the form that both messages and the cluster state have. */
  @SuppressWarnings("EnumOrdinal")
  public void writeTo(ByteWriter writer) {
    writer.writeByte(kind.ordinal());
    writer.writeVarLong(partition);
    writer.writeVarLong(fromOffset);
    writer.writeVarLong(toOffset);
    writer.writeVarLong(sentOffset);
    writer.writeSignedVarLong(leaderEpoch);
    writer.writeVarLong(lastRead.offset());
    writer.writeSignedVarLong(lastRead.leaderEpoch());
    writer.writeByte(headStatus.ordinal());
  }

  private static <T> T readConstant(ByteReader reader, T[] constants, String fieldName) {
    int ordinal = reader.readByte();
    if (ordinal >= constants.length) {
      throw new FormatException("a diagnosis has the unknown " + fieldName + " " + ordinal);
    }
    return constants[ordinal];
  }
}
