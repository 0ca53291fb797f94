package dev.braid.connectors.kafka.fetch;

/**
 * The size limit of one reader's backlog fetches. A reader has one fetch in flight, so at the usual
 * limit a round trip of 50 ms permits only 20 MB/s. The limit therefore doubles while the reader
 * gets less than twice what its partition gains. See journal/slow-sources.md.
 */
final class FetchSize {
  private static final int MAX_FETCH_BYTES = 16 * PartitionFetcher.MAX_FETCH_BYTES;

  private int maxBytes = PartitionFetcher.MAX_FETCH_BYTES;
  private long lastStableOffset = Long.MAX_VALUE;

  int getMaxBytes() {
    return maxBytes;
  }

  boolean isEnlarged() {
    return maxBytes > PartitionFetcher.MAX_FETCH_BYTES;
  }

  /**
   * Takes a response and the stable offset in it. If the fetch {@code wasPaused}, the task was the
   * limit, and larger fetches would only take memory.
   */
  void recordResponse(FetchedRecords records, long stableOffset, boolean wasPaused) {
    long fetchedCount = records.toOffset() - records.fromOffset();
    long addedCount = stableOffset - Math.min(stableOffset, lastStableOffset);
    lastStableOffset = stableOffset;
    if (fetchedCount == 0) {
      maxBytes = PartitionFetcher.MAX_FETCH_BYTES;
    } else if (records.hasBacklog() ? wasPaused : records.sizeBytes() < maxBytes / 4) {
      maxBytes = Math.max(PartitionFetcher.MAX_FETCH_BYTES, maxBytes / 2);
    } else if (records.hasBacklog() && fetchedCount < 2 * addedCount) {
      maxBytes = Math.min(MAX_FETCH_BYTES, 2 * maxBytes);
    }
  }
}
