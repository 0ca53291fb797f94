package dev.braid.core.channel;

/**
 * Whether a leader change may have removed records that an earlier epoch of a source had sent (R7).
 * The order is part of the wire format.
 */
public enum TruncationStatus {
  /** The leader has not changed, or the receivers' cursors show no truncation. */
  EXCLUDED,
  /** A task that has not recovered may have the only evidence of a truncation. */
  POSSIBLE,
  /** The source is still collecting or checking cursors, so its head ends no barrier. */
  CHECKING,

  /** Like {@link #POSSIBLE}, but the topic permits unclean elections, so no wait has a timeout. */
  POSSIBLE_BY_UNCLEAN_ELECTION;

  public boolean isPossible() {
    return this == POSSIBLE || this == POSSIBLE_BY_UNCLEAN_ELECTION;
  }
}
