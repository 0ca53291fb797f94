package dev.braid.simulation.cluster;

import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.storage.SimulatedBucket;

/** Everything outside the nodes. */
public record Infrastructure(
    SimulationContext context,
    SimulatedNetwork network,
    SimulatedBucket bucket,
    SimulatedKafka kafka) {}
