package dev.braid.core.control;

/**
 * A control message with its origin.
 *
 * @param clusterId the sender's cluster, which is unknown only to a worker that has never joined
 */
public record Envelope(long clusterId, String senderAddress, ControlMessage message) {}
