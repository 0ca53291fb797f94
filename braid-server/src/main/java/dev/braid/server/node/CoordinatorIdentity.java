package dev.braid.server.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The token with which a restarted coordinator proves that its predecessor is dead (R12). Two live
 * processes must never have the same one.
 */
final class CoordinatorIdentity {
  private CoordinatorIdentity() {}

  /**
   * Names the listening socket at {@code boundAddress}, which only one process in a network
   * namespace can hold. Without Linux's {@code /proc} the token is random, so every restart counts
   * as a replacement, which is slower and just as safe.
   */
  static String createToken(InetSocketAddress boundAddress) {
    try {
      return String.join(
          " ",
          Files.readString(Path.of("/proc/sys/kernel/hostname")).strip(),
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip(),
          Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString(),
          boundAddress.getAddress().getHostAddress() + ":" + boundAddress.getPort());
    } catch (IOException unavailable) {
      return UUID.randomUUID().toString();
    }
  }
}
