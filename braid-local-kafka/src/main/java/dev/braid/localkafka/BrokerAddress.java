package dev.braid.localkafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      List<BrokerAddress> addresses = new ArrayList<>();
      for (int index = 0; index < brokerCount; index++) {
        addresses.add(new BrokerAddress(host, bindPort(sockets), bindPort(sockets)));
      }
      return List.copyOf(addresses);
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Returns the address that clients connect to. */
  public String formatHostAndPort() {
    return host + ":" + port;
  }

  String formatControllerHostAndPort() {
    return host + ":" + controllerPort;
  }

  private static int bindPort(List<ServerSocket> sockets) throws IOException {
    ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    sockets.add(socket);
    return socket.getLocalPort();
  }
}
