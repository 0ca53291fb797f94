package dev.braid.core.plan;

/**
 * A version of everything that rule R1 covers: how a record is decoded, when it is rejected, and
 * which task gets it. A replay must apply to each offset the version that was first applied to it,
 * so a released version never changes.
 */
public enum InputRules {
  /** The rules of jobs that were stored with versions 1 and 2 of the cluster state. */
  V1,
  /**
   * The rules of a source without a switch. New views {@linkplain JobPlan#selectRules raise} them.
   */
  V2,
  /**
   * {@link #V2}, except that any zone's name may follow the offset "Z", and that a compact date
   * takes precedence over a stated timestamp unit also in the views of earlier language versions.
   */
  V3,
  /**
   * {@link #V3}, except that a TIMESTAMP column reads a compact date in quotes as that date under
   * every stated unit. It is the part of {@link #V4} that rejects no further record, so stored
   * views switch to it.
   */
  V3_1,
  /** {@link #V3}, except that a compact date or a doubtful number is never an epoch number. */
  V4,

  /**
   * {@link #V4}, except that an expression under UNNEST fails once it has read too many bytes of
   * one record, and that an invalid Avro logical type is ignored.
   */
  V5,

  /**
   * {@link #V5}, except that a view rejects a record of which all its expressions together have
   * read too many bytes.
   */
  V6;

  public boolean isAtLeast(InputRules other) {
    return compareTo(other) >= 0;
  }
}
