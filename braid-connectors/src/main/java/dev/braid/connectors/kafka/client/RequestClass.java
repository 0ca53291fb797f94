package dev.braid.connectors.kafka.client;

import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Requests that may wait for each other. A broker serves a connection's requests one at a time, and
 * suspends a connection that exceeds a quota. So each class may occupy its own number of
 * connections to a broker, and a long poll, a large transfer or a throttle delays no other class.
 */
public enum RequestClass {
  /** Requests that the broker answers from memory. */
  METADATA(3),

  /** Requests to a transaction coordinator, which wait for the replication of its log. */
  TRANSACTION(4),

  /** Requests that the broker forwards to Kafka's controller, which it may not reach. */
  CONTROLLER(1),

  PRODUCE(8),

  /** Fetches that wait for the markers of a committed transaction. */
  MARKER_FETCH(4),

  /** Fetches of result partitions. */
  SCAN_FETCH(4),

  /** Fetches for input readers that have reached the end of their partition. */
  LIVE_FETCH(3),

  /** The first fetch of an input reader that has just opened or fallen behind. */
  CATCH_UP_FETCH(2),

  /** The further fetches of input readers that are behind. */
  BACKLOG_FETCH(3);

  private final int maxConnectionCount;

  RequestClass(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Returns how many requests of this class can be in flight to one broker. */
  public int getMaxConnectionCount() {
    return maxConnectionCount;
  }

  static RequestClass selectDefaultClass(ApiKeys api) {
    return switch (api) {
      case PRODUCE -> PRODUCE;
      case FETCH -> SCAN_FETCH;
      case INIT_PRODUCER_ID, ADD_PARTITIONS_TO_TXN, END_TXN -> TRANSACTION;
      case DESCRIBE_QUORUM -> CONTROLLER;
      default -> METADATA;
    };
  }
}
