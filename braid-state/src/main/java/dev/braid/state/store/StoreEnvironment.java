package dev.braid.state.store;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Clock;
import dev.braid.state.object.ObjectStore;
import java.util.random.RandomGenerator;

/** What the stores of one event loop share. */
record StoreEnvironment(
    ObjectStore objects,
    Clock clock,
    RandomGenerator random,
    BackgroundExecutor background,
    StoreResources resources) {}
