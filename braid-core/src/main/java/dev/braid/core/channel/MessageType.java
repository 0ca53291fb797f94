package dev.braid.core.channel;

import dev.braid.base.bytes.FormatException;

/** The kinds of message between tasks, with their codes on the wire. */
public enum MessageType {
  /** Source to receiver: a {@link DeltaFrame}, under a header with {@link SourceProgress}. */
  DELTA_FRAME(1),
  /** Receiver to source: a {@link DeltaStatus}. */
  DELTA_STATUS(2),
  /** Source to receiver: a {@link ReplayRefusal}. */
  REPLAY_REFUSAL(3),
  /** Partial task to owner, or owner to sink: a {@link RowFrame}. */
  ROW_FRAME(4),
  /** The opposite direction: a {@link RowStatus}. */
  ROW_STATUS(5),
  /** Any event loop to an owner: keys to read. */
  READ_QUERY(6),
  /** An owner to the event loop that asked. */
  READ_REPLY(7),
  /** Source to event loop: a {@link NoticeBatch}, under a header with {@link SourceProgress}. */
  DELTA_NOTICES(8),
  /** Any event loop to an owner: a range of its rows to export. */
  PAGE_QUERY(12),
  /** An owner to the event loop that asked. */
  PAGE_REPLY(13),
  /** A stopping source to the other sources of its partition: its position as a Kafka offset. */
  STOP_POSITION(14),
  /** Any event loop to an owner's loop: follows queries that have no reply yet. */
  READ_PROBE(15),
  /** The same payload, back to the event loop that asked. */
  READ_PROBE_REPLY(16),
  /** Any event loop to an owner: sets of windows to merge. It gets a {@link #READ_REPLY}. */
  WINDOW_QUERY(17),
  /** Sink to owner: a {@link VersionQuery}. */
  VERSION_QUERY(18),
  /** Owner to sink: a {@link VersionReply}. */
  VERSION_REPLY(19),
  /** A source to another source of its partition: a {@link SiblingReport}. */
  SIBLING_REPORT(20),
  /** Any event loop to a ranker's loop: the first keys of a ranking. */
  TOP_QUERY(30),
  /** The ranker to the event loop that asked. */
  TOP_REPLY(31),
  /** A ranker to an owner: its first keys of a ranking. */
  CANDIDATE_QUERY(32),
  /** An owner to the ranker that asked. */
  CANDIDATE_REPLY(33);

  private static final MessageType[] TYPES = values();

  private final int code;

  MessageType(int code) {
    this.code = code;
  }

  /** Returns true for the queries that get a {@link #READ_REPLY}. */
  public boolean isRowQuery() {
    return this == READ_QUERY || this == WINDOW_QUERY;
  }

  /** Returns true for the queries and replies of reads and exports, which need no order. */
  public boolean isRead() {
    return isRowQuery()
        || this == READ_REPLY
        || this == PAGE_QUERY
        || this == PAGE_REPLY
        || this == TOP_QUERY
        || this == TOP_REPLY
        || this == READ_PROBE
        || this == READ_PROBE_REPLY;
  }

  int getCode() {
    return code;
  }

  static MessageType fromCode(int code) {
    for (MessageType type : TYPES) {
      if (type.code == code) {
        return type;
      }
    }
    throw new FormatException("unknown message type " + code);
  }
}
