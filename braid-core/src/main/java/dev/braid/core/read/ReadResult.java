package dev.braid.core.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.state.table.Blobs;

/**
 * The outcome of reading one key.
 *
 * @param row the row's words; empty unless the status is {@code OK}
 * @param blobs the results of the row's blobs, or their accumulators for {@link WindowSubsets}
 * @param completeThroughMillis every event acknowledged before this time is included; zero while
 *     unknown
 * @param candidateMask bit {@code i} is set if the owner's candidate partial task {@code i} holds a
 *     part of the key
 */
public record ReadResult(
    Status status, long[] row, byte[][] blobs, long completeThroughMillis, int candidateMask) {
  private static final long[] NO_WORDS = {};

  public static final ReadResult UNAVAILABLE =
      new ReadResult(Status.UNAVAILABLE, NO_WORDS, Blobs.NONE, 0, 0);

  public static final ReadResult EXPIRED =
      new ReadResult(Status.EXPIRED, NO_WORDS, Blobs.NONE, 0, 0);

  public static final ReadResult ERASED = new ReadResult(Status.ERASED, NO_WORDS, Blobs.NONE, 0, 0);

  public static ReadResult ofAbsent(long completeThroughMillis) {
    return new ReadResult(Status.ABSENT, NO_WORDS, Blobs.NONE, completeThroughMillis, 0);
  }

  public static ReadResult ofMergeFailure(String reason) {
    return new ReadResult(
        Status.MERGE_FAILED, NO_WORDS, new byte[][] {reason.getBytes(UTF_8)}, 0, 0);
  }

  public String decodeMergeFailure() {
    return new String(blobs[0], UTF_8);
  }

  /** Returns the size of the row's words and blobs. */
  public int computeValueBytes() {
    int sizeBytes = Long.BYTES * row.length;
    for (byte[] blob : blobs) {
      sizeBytes += blob == null ? 0 : blob.length;
    }
    return sizeBytes;
  }

  /** Whether the key has a row. */
  public enum Status {
    OK,
    /** The key has no events. */
    ABSENT,
    /** The key's window is past its view's retention. */
    EXPIRED,

    /** A record has met the view's {@code delete_when}. */
    ERASED,
    /** The windows of a subset cannot be merged. The only blob is the reason. */
    MERGE_FAILED,
    /** The key is recovering, or its row is below the minimum version. */
    UNAVAILABLE
  }
}
