package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.localkafka.PortRanges;
import java.io.IOException;
import java.util.Set;

/** Finds ports for nodes that must get the same ones again after a restart. */
public final class LoopbackPorts {
  public static final String HOST = "127.0.0.1";

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount, Set<Integer> reservedPorts) {
    try {
      return PortRanges.findFreeRange(portCount, reservedPorts);
    } catch (IOException e) {
      throw new CommandException("cannot choose ports: " + e, e);
    }
  }
}
