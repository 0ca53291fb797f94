package dev.braid.core.job;

/**
 * One event loop of one worker.
 *
 * @param address the worker's advertised {@code host:port} for traffic between nodes
 */
public record Endpoint(String address, int loop) {}
