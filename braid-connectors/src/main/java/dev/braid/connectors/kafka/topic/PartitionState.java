package dev.braid.connectors.kafka.topic;

import java.util.List;

/**
 * A partition as one broker's metadata describes it.
 *
 * @param leaderId the leader's broker id, or -1 if there is none
 */
public record PartitionState(int leaderId, int leaderEpoch, List<Integer> replicaIds) {}
