package dev.braid.core.warmup;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Clock;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What a warm-up uses of its worker.
 *
 * @param loop runs actions on the warm-up's thread, and then a step
 * @param memoryBytes bounds each of the copy's state, output buffer and checkpoints
 */
public record WarmUpEnvironment(
    Consumer<Runnable> loop,
    Clock clock,
    RandomGenerator random,
    BackgroundExecutor background,
    long memoryBytes) {}
