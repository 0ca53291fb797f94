package dev.braid.server.api;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The tasks that have once reported a requested backup. That backup stays valid if the task
 * restarts, although its next epoch begins another. It is thread-safe.
 */
final class CompletedBackups {
  private static final int MAX_REQUEST_COUNT = 16;

  private record Key(int jobId, long requestId) {}

  /** The request that was polled last is last. */
  private final Map<Key, IntSet> packedTasksByRequest = new LinkedHashMap<>(16, 0.75f, true);

  /** Adds the workers' {@code replies}, and returns all packed tasks of the request so far. */
  synchronized IntSet addReplies(int jobId, long requestId, List<int[]> replies) {
    IntSet packedTasks =
        packedTasksByRequest.computeIfAbsent(
            new Key(jobId, requestId), key -> new IntOpenHashSet());
    replies.forEach(reply -> packedTasks.addAll(new IntOpenHashSet(reply)));
    if (packedTasksByRequest.size() > MAX_REQUEST_COUNT) {
      packedTasksByRequest.remove(packedTasksByRequest.keySet().iterator().next());
    }
    return new IntOpenHashSet(packedTasks);
  }
}
