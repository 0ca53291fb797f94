package dev.braid.blackbox.history;

import java.util.List;

/**
 * A transaction of the load. Until its end, Kafka withholds all later records of its partitions.
 */
public record InputTransaction(long startMicros, long endMicros, List<Integer> partitions) {}
