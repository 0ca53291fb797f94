package dev.braid.core.rank;

import dev.braid.core.read.ReadResult;
import java.util.List;

/**
 * The outcome of a {@link TopRequest}.
 *
 * @param keys in the order of the values in {@code rows}, which were read after the request began
 * @param rankedThroughMillis the keys were selected by values that include every event acknowledged
 *     before this time; zero while unknown
 */
public record TopResult(
    Status status, List<byte[]> keys, List<ReadResult> rows, long rankedThroughMillis) {
  /** Keeps the keys of a ranking within one packet. */
  public static final int MAX_KEY_BYTES = 2 << 20;

  static TopResult ofFailure(Status status) {
    return new TopResult(status, List.of(), List.of(), 0);
  }

  /** Whether the result has rows. The order of the constants is part of the packet format. */
  public enum Status {
    OK,
    /** The window is past its view's retention. */
    EXPIRED,
    /** The keys together exceed {@link #MAX_KEY_BYTES}. */
    OVERSIZED,
    /** A selected key is recovering, or an owner has not reported its candidates yet. */
    UNAVAILABLE
  }
}
