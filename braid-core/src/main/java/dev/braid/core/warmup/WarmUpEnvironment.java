package dev.braid.core.warmup;

import dev.braid.base.runtime.Clock;
import java.util.random.RandomGenerator;

/**
 * What a warm-up uses of its worker.
 *
 * @param memoryBytes bounds each of the copy's state, output buffer and checkpoints
 */
public record WarmUpEnvironment(Clock clock, RandomGenerator random, long memoryBytes) {}
