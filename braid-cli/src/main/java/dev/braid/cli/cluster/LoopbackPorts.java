package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.localkafka.PortRanges;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds ports for nodes that must get the same ones again after a restart. */
public final class LoopbackPorts {
  public static final String HOST = "127.0.0.1";

  private static final int MAX_ATTEMPT_COUNT = 1000;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount, Set<Integer> reservedPorts) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int first = takeNextRange(portCount);
      if (IntStream.range(first, first + portCount)
          .allMatch(port -> !reservedPorts.contains(port) && isFree(port))) {
        return first;
      }
    }
    throw new CommandException("found no %d consecutive free ports".formatted(portCount));
  }

  private static int takeNextRange(int portCount) {
    try {
      return PortRanges.takeNextRange(portCount);
    } catch (IOException e) {
      throw new CommandException("cannot choose ports: " + e, e);
    }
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
