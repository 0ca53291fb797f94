package dev.braid.core.channel;

/**
 * Whether a leader change may have removed records that an earlier epoch of a source had sent (R7).
 * The order is part of the wire format.
 */
public enum TruncationStatus {
  /** The leader has not changed, or neither the cursors nor the result topics show a truncation. */
  EXCLUDED,
  /** A task that has not recovered may have the only evidence of a truncation. */
  POSSIBLE,
  /** The source is still collecting or checking cursors, so its head ends no barrier. */
  CHECKING,

  /** Like {@link #POSSIBLE}, but the topic permits unclean elections, so no wait has a timeout. */
  POSSIBLE_BY_UNCLEAN_ELECTION,

  /** The cursors show no truncation, but some owner has not checked its result topics' versions. */
  EXCLUDED_BY_CURSORS;

  public boolean isExcludedByCursors() {
    return this == EXCLUDED || this == EXCLUDED_BY_CURSORS;
  }

  /** Returns whether an owner that recovers now may lack events that its result topics have. */
  public boolean requiresVersionCheck() {
    return isPossible() || this == EXCLUDED_BY_CURSORS;
  }

  public boolean isPossible() {
    return this == POSSIBLE || this == POSSIBLE_BY_UNCLEAN_ELECTION;
  }
}
