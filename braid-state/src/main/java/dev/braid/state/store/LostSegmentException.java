package dev.braid.state.store;

/**
 * The local disk has lost the only copy of a segment. No checkpoint references that segment, so the
 * task's next epoch derives its rows again.
 */
public final class LostSegmentException extends RuntimeException {
  LostSegmentException(Segment segment) {
    super("the local disk has lost " + segment.cacheEntryName + " before its upload");
  }
}
