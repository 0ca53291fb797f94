package dev.braid.connectors.kafka.fetch;

import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/**
 * Where a fetch of one partition starts.
 *
 * @param leaderEpoch the epoch in which {@code leader} leads the partition
 * @param lastLeaderEpoch the epoch of the record before {@code offset}, or -1 if it is unknown
 */
record FetchPosition(
    Node leader, Uuid topicId, int partition, long offset, int leaderEpoch, int lastLeaderEpoch) {}
