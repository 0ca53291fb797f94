package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports for nodes that must get the same ones again after a restart. */
public final class LoopbackPorts {
  public static final String HOST = "127.0.0.1";

  private static final int FIRST_PORT = 10_000;

  /** Linux's default. From here on, any outgoing connection may take a stopped node's port. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MAX_ATTEMPT_COUNT = 1000;

  private LoopbackPorts() {}

  /**
   * Returns the first of {@code portCount} consecutive free ports. Clusters that start at the same
   * time cannot see each other's choice, and two random ranges overlap far less often than two sets
   * of scattered ports.
   */
  public static int findFreeRange(int portCount, Set<Integer> reservedPorts) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST_PORT, FIRST_EPHEMERAL_PORT - portCount);
      if (IntStream.range(first, first + portCount)
          .allMatch(port -> !reservedPorts.contains(port) && isFree(port))) {
        return first;
      }
    }
    throw new CommandException(
        "found no %d consecutive free ports between %d and %d"
            .formatted(portCount, FIRST_PORT, FIRST_EPHEMERAL_PORT));
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
