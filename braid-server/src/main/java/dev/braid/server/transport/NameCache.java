package dev.braid.server.transport;

import java.security.Security;

/**
 * Shortens the JVM's caching of host names. By default it keeps an address for 30 s and a failed
 * lookup for 10 s, and a node that returns on a new address would be unreachable for that long.
 */
public final class NameCache {
  /**
   * Less than a node takes to start. Without a cache, each forwarded request would cost a lookup.
   */
  private static final String TTL_SECONDS = "1";

  private NameCache() {}

  /** Has an effect only before the process's first lookup. */
  public static void shortenLifetime() {
    Security.setProperty("networkaddress.cache.ttl", TTL_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", TTL_SECONDS);
  }
}
