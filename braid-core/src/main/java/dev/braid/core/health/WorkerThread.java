package dev.braid.core.health;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;

/** The threads whose lag a worker measures. The order is part of the heartbeat's wire format. */
public enum WorkerThread {
  HEARTBEAT,
  /** The thread that exchanges packets with other workers. */
  NETWORK,
  /** The slowest thread that talks to Kafka. */
  KAFKA,
  /** The slowest event loop that runs tasks. */
  TASKS;

  /** Calls {@code createValue} for each thread in order, and returns the results. */
  public static <T> Map<WorkerThread, T> createMap(Function<WorkerThread, T> createValue) {
    Map<WorkerThread, T> map = new EnumMap<>(WorkerThread.class);
    for (WorkerThread thread : values()) {
      map.put(thread, createValue.apply(thread));
    }
    return map;
  }
}
