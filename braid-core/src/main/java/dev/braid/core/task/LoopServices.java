package dev.braid.core.task;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Outbox;
import dev.braid.core.connector.Connectors;
import java.util.random.RandomGenerator;

/** What all tasks of one event loop share. */
public record LoopServices(
    Clock clock,
    RandomGenerator random,
    Outbox outbox,
    BackgroundExecutor background,
    Connectors connectors,
    MemoryBudget memory,
    TaskSettings settings,
    ScanPacer scanPacer) {}
