package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.braid.connectors.kafka.client.ClientThread;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where the time went when a reader that had reached its partition's end falls behind. */
final class ReaderLagLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReaderLagLog.class);

  /** Exceeds a long poll and a fetch from a follower. It doubles with each line. */
  private static final long FIRST_LINE_NANOS = MILLISECONDS.toNanos(1000);

  private final String partitionName;
  private final Map<String, Integer> responseCountsByBroker = new TreeMap<>();
  private boolean hasReachedEnd;
  private long endNanos;
  private long nextLineNanos;
  private long fetchNanos;
  private long fetchedBytes;

  ReaderLagLog(String partitionName) {
    this.partitionName = partitionName;
  }

  /** Takes the response to a fetch that began at {@code startNanos}, including its retries. */
  void recordResponse(Node broker, FetchedRecords records, long stableOffset, long startNanos) {
    long nowNanos = System.nanoTime();
    boolean isLineDue = hasReachedEnd && nowNanos - endNanos >= nextLineNanos;
    if (isLineDue || records.hasBacklog()) {
      fetchNanos += nowNanos - startNanos;
      fetchedBytes += records.sizeBytes();
      responseCountsByBroker.merge(ClientThread.formatAddress(broker), 1, Integer::sum);
    }
    if (isLineDue) {
      nextLineNanos = 2 * (nowNanos - endNanos);
      LOG.info(
          "The reader of {} was last at its end {} ms ago, and lags by {} offsets. It waited {} ms"
              + " for its task, and {} ms for {} KB in responses of {}",
          partitionName,
          NANOSECONDS.toMillis(nowNanos - endNanos),
          Math.max(0, stableOffset - records.toOffset()),
          NANOSECONDS.toMillis(nowNanos - endNanos - fetchNanos),
          NANOSECONDS.toMillis(fetchNanos),
          fetchedBytes / 1000,
          responseCountsByBroker);
    }
    if (!records.hasBacklog()) {
      hasReachedEnd = true;
      endNanos = nowNanos;
      nextLineNanos = FIRST_LINE_NANOS;
      fetchNanos = 0;
      fetchedBytes = 0;
      responseCountsByBroker.clear();
    }
  }
}
