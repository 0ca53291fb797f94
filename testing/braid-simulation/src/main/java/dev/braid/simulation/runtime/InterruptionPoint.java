package dev.braid.simulation.runtime;

/** A point inside a thread's step at which a fault can pause or crash it. */
public enum InterruptionPoint {
  /** The lease was found valid, and the caller has not yet acted on that. */
  AFTER_LEASE_CHECK,
  BEFORE_POLL,
  BEFORE_SEND,
  BEFORE_STORE_REQUEST,
  BEFORE_KAFKA_REQUEST
}
