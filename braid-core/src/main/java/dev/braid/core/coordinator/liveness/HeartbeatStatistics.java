package dev.braid.core.coordinator.liveness;

import java.util.List;

/**
 * Both sides of failure detection at one coordinator: how long live workers were silent, and how
 * long a failed one would go unnoticed.
 *
 * @param timeoutNanos the suspicion timeouts of all workers, in ascending order
 */
public record HeartbeatStatistics(GapHistogram.Snapshot gaps, List<Long> timeoutNanos) {}
