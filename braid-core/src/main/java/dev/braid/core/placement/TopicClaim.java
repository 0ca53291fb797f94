package dev.braid.core.placement;

import java.util.List;

/**
 * A cluster's right to write one sink's result topic. Clusters on copies of one store share only
 * Kafka, so each generation is also registered there. See journal/copied-stores.md.
 *
 * @param generation rises whenever a cluster that could be a copy acquires the claim
 * @param requiredOffsets the input's end offsets at that acquisition, up to which the previous
 *     holder may have published. They are removed once the job has caught up.
 */
public record TopicClaim(int generation, State state, List<Long> requiredOffsets) {
  /** The claim of a new sink, and of a sink that an earlier release has stored. */
  public static final TopicClaim INITIAL = new TopicClaim(0, State.HELD);

  /** The order is part of the stored format. */
  public enum State {
    /** Sink tasks may initialize producers, unless Kafka has a later generation. */
    HELD,
    /** Most coordinators are new, so sink tasks wait until no other holder has answered. */
    UNVERIFIED,
    /** Another cluster has answered as the holder. Sink tasks fail. */
    IN_USE,
    /** Another cluster has acquired a later generation. Sink tasks fail. */
    SUPERSEDED
  }

  public TopicClaim(int generation, State state) {
    this(generation, state, List.of());
  }

  public boolean isHeld() {
    return state == State.HELD;
  }

  /** Returns whether only an operator's takeover can give this cluster the claim. */
  public boolean isLost() {
    return state == State.IN_USE || state == State.SUPERSEDED;
  }

  public TopicClaim withState(State newState) {
    return new TopicClaim(generation, newState, requiredOffsets);
  }

  public TopicClaim withRequiredOffsets(List<Long> offsets) {
    return new TopicClaim(generation, state, offsets);
  }
}
