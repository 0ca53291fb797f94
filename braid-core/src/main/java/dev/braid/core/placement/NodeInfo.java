package dev.braid.core.placement;

/**
 * How a coordinator or worker is named and reached.
 *
 * @param address the advertised {@code host:port} for traffic between nodes
 * @param url the base URL of the node's HTTP server
 */
public record NodeInfo(String id, String address, String rack, String url) {}
