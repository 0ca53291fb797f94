package dev.braid.localkafka;

import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * The listeners of one broker. They bind to {@code host} only, and have no authentication.
 *
 * @param port the port for clients and for replication
 * @param controllerPort the port of the metadata quorum
 */
public record BrokerAddress(String host, int port, int controllerPort) {
  /** Returns {@code brokerCount} loopback addresses with distinct ports that are free now. */
  public static List<BrokerAddress> allocateLoopback(int brokerCount) throws IOException {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    List<BrokerAddress> addresses = new ArrayList<>();
    for (int index = 0; index < brokerCount; index++) {
      addresses.add(new BrokerAddress(host, PortRanges.findFreePort(), PortRanges.findFreePort()));
    }
    return List.copyOf(addresses);
  }

  /** Returns the address that clients connect to. */
  public String formatHostAndPort() {
    return host + ":" + port;
  }

  String formatControllerHostAndPort() {
    return host + ":" + controllerPort;
  }
}
