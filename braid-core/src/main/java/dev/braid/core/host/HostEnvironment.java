package dev.braid.core.host;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.PacketSender;
import dev.braid.core.connector.Connectors;
import dev.braid.core.job.Endpoint;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.TaskStoreOpener;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything outside that one event loop's tasks use. The server and the simulation each supply it.
 *
 * @param endpoint the address at which other event loops reach this one
 * @param inbox runs an action on this loop after the read messages that have arrived, and then a
 *     step
 * @param memory shared by all event loops of the worker
 * @param chunkBudget bounds the chunks of input that the worker's sources decode in the background
 */
public record HostEnvironment(
    Endpoint endpoint,
    Clock clock,
    RandomGenerator random,
    PacketSender network,
    Consumer<Runnable> inbox,
    TaskStoreOpener stores,
    BackgroundExecutor background,
    Connectors connectors,
    HostListener listener,
    MemoryBudget memory,
    ChunkBudget chunkBudget,
    TaskSettings settings,
    TaskExecutors taskExecutors) {}
