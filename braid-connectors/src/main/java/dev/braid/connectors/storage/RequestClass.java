package dev.braid.connectors.storage;

/**
 * Requests that share threads and a queue, so that a burst in one class delays no other. The thread
 * counts are sized for a store with 30 ms of latency.
 */
enum RequestClass {
  /**
   * Checkpoints, compaction output and the coordinators' state: about 1,000 small ones a second.
   */
  WRITE(32),

  /**
   * Large writes that have failed before. They use fewer threads while the store is too slow for
   * them.
   */
  UPLOAD(32),

  /** What a restarting task or a reader waits for: about 3,000 a second. */
  READ(96),

  /** Segments for restores and compactions: over 1 GiB/s, at 50 MB/s for each connection. */
  DOWNLOAD(32),

  /** Backups. A store without a copy operation holds one segment in memory for each thread. */
  COPY(8),

  DELETE(16);

  private static final int MIN_DOWNLOAD_BYTES = 1 << 20;
  private static final int MIN_UPLOAD_BYTES = 256 << 10;

  final int threadCount;

  RequestClass(int threadCount) {
    this.threadCount = threadCount;
  }

  static RequestClass classifyPut(int length, boolean hasFailed) {
    return hasFailed && length >= MIN_UPLOAD_BYTES ? UPLOAD : WRITE;
  }

  static RequestClass classifyRange(int length) {
    return length < MIN_DOWNLOAD_BYTES ? READ : DOWNLOAD;
  }
}
