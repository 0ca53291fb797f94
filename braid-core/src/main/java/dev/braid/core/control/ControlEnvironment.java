package dev.braid.core.control;

import dev.braid.base.runtime.Clock;
import java.util.random.RandomGenerator;

/**
 * What a coordinator or a worker's agent needs from its process.
 *
 * @param random must differ between the starts of a process, because it yields the join nonces
 */
public record ControlEnvironment(
    Clock clock, RandomGenerator random, ControlTransport transport, ControlSettings settings) {}
