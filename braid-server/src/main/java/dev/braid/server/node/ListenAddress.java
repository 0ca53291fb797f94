package dev.braid.server.node;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/**
 * Where a node listens, and where others reach that listener.
 *
 * @param port zero selects a free port
 * @param advertised the {@code host:port} that others dial, or null for the bound address. An IPv6
 *     host may lack its brackets.
 */
public record ListenAddress(String host, int port, @Nullable String advertised) {
  private static final int MAX_PORT = 65_535;

  public ListenAddress {
    if (port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException("port " + port + " is not between 0 and " + MAX_PORT);
    }
    if (advertised != null) {
      advertised = addBrackets(advertised);
      parse(advertised, null);
    }
  }

  public static ListenAddress ofLoopback(int port) {
    return new ListenAddress("127.0.0.1", port, null);
  }

  /** Parses {@code host:port}, with an IPv6 host in brackets. */
  public static ListenAddress parse(String hostAndPort, @Nullable String advertised) {
    String message = "address '" + hostAndPort + "' must have the form HOST:PORT";
    URI uri;
    try {
      uri = URI.create("tcp://" + hostAndPort);
    } catch (IllegalArgumentException malformed) {
      throw new IllegalArgumentException(message, malformed);
    }
    if (!hostAndPort.equals(uri.getHost() + ":" + uri.getPort())) {
      throw new IllegalArgumentException(message);
    }
    return new ListenAddress(uri.getHost(), uri.getPort(), advertised);
  }

  /**
   * A template such as Kubernetes' {@code $(POD_IP):7401} cannot add brackets for IPv6 only. A port
   * is required, so the last colon always precedes it.
   */
  private static String addBrackets(String hostAndPort) {
    int colon = hostAndPort.lastIndexOf(':');
    String host = hostAndPort.substring(0, Math.max(0, colon));
    return NetUtil.isValidIpV6Address(host) && !host.startsWith("[")
        ? "[" + host + "]" + hostAndPort.substring(colon)
        : hostAndPort;
  }

  /** Returns the socket address to bind. A wildcard needs an advertised address. */
  InetSocketAddress resolveBindAddress(boolean hasClusterSecret) throws UnknownHostException {
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new UnknownHostException("listen host '" + host + "' cannot be resolved");
    }
    if (advertised == null && address.getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "listen host '" + host + "' is a wildcard, so an advertised address is required");
    }
    if (!hasClusterSecret && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "listen host '%s' is not loopback, so the node needs a cluster secret: pass --cluster-secret-file, or set BRAID_CLUSTER_SECRET (see docs/security.md)"
              .formatted(host));
    }
    return address;
  }

  String getAdvertisedHost() {
    return advertised == null ? host : parse(advertised, null).host;
  }

  /** Returns the {@code host:port} that others dial once {@code boundPort} is bound. */
  String formatAdvertised(int boundPort) {
    return advertised != null ? advertised : host + ":" + boundPort;
  }
}
