package dev.braid.core.host;

import dev.braid.state.TaskBackup;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The operators' requests for a backup of one task. Each causes one backup, however often it is
 * polled.
 */
final class BackupRequests {
  private static final int MAX_REQUEST_COUNT = 16;

  /** By request id, oldest first, the argument for {@link TaskBackup#hasBackup}. */
  private final Map<Long, Long> sequences = new LinkedHashMap<>();

  /**
   * Returns whether {@code backup} holds a state from after the first call with {@code requestId}.
   */
  boolean pollBackup(TaskBackup backup, long requestId) {
    long sequence = sequences.computeIfAbsent(requestId, id -> backup.requestVerifiedBackup());
    if (sequences.size() > MAX_REQUEST_COUNT) {
      sequences.remove(sequences.keySet().iterator().next());
    }
    return backup.hasBackup(sequence);
  }
}
