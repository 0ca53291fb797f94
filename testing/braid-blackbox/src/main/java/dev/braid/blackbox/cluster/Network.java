package dev.braid.blackbox.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Loopback TCP proxies in front of the nodes' advertised addresses.
 *
 * <p>A cut is silent: bytes and the end of a stream wait until it is repaired, and then arrive
 * late, as TCP's retransmissions would. The object store and the recorder stay reachable.
 */
public final class Network implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int ACCEPT_BACKLOG = 1024;
  private static final long CUT_POLL_MILLIS = 5;

  private final List<Node> nodes;
  private final List<BiPredicate<Node, Node>> cuts = new CopyOnWriteArrayList<>();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private final Map<Node, Duration> sendDelays = new ConcurrentHashMap<>();
  private volatile List<Node> nodesWithoutKafka = List.of();

  /** {@code nodes} may still be filled afterwards. */
  Network(List<Node> nodes) {
    this.nodes = nodes;
  }

  /** Blocks the bytes from each sender to each receiver that {@code cut} accepts. */
  public void addCut(BiPredicate<Node, Node> cut) {
    cuts.add(cut);
  }

  public void removeCut(BiPredicate<Node, Node> cut) {
    cuts.remove(cut);
  }

  /** Blocks all bytes between {@code clients} and the brokers that have a proxy. */
  public void setNodesWithoutKafka(List<Node> clients) {
    nodesWithoutKafka = List.copyOf(clients);
  }

  /**
   * Holds each chunk that {@code sender} sends for {@code delay}, and the later bytes behind it.
   */
  public void addDelay(Node sender, Duration delay) {
    sendDelays.put(sender, delay);
  }

  public void removeDelay(Node sender) {
    sendDelays.remove(sender);
  }

  /** Closes the connections of {@code node}, which loses the bytes in transit. */
  public void resetConnections(Node node) {
    for (Connection connection : connections) {
      if (node.equals(connection.server) || connection.findClient().equals(Optional.of(node))) {
        connection.closeSockets();
      }
    }
  }

  /** {@code server} is null for a Kafka broker. */
  void startProxy(int proxyPort, @Nullable Node server, int serverPort) throws IOException {
    ServerSocket listener =
        new ServerSocket(proxyPort, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    threads.execute(
        () -> {
          try {
            while (true) {
              Connection connection = new Connection(listener.accept(), server);
              connections.add(connection);
              threads.execute(() -> connection.forwardBytes(serverPort));
            }
          } catch (IOException failure) {
            if (!listener.isClosed()) {
              throw new IllegalStateException(
                  "The proxy on port " + proxyPort + " failed", failure);
            }
          }
        });
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    cuts.clear();
    connections.forEach(Connection::closeSockets);
    threads.shutdown();
  }

  private final class Connection {
    private final Socket clientSocket;
    private final Socket serverSocket = new Socket(Proxy.NO_PROXY);
    private final @Nullable Node server;
    private @Nullable Node client;
    private boolean isOtherClient;

    Connection(Socket clientSocket, @Nullable Node server) {
      this.clientSocket = clientSocket;
      this.server = server;
    }

    void forwardBytes(int serverPort) {
      try {
        waitWhileCut(true);
        waitWhileCut(false);
        serverSocket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverPort));
        serverSocket.setTcpNoDelay(true);
        clientSocket.setTcpNoDelay(true);
      } catch (IOException | InterruptedException refused) {
        closeSockets();
        return;
      }
      // The lookup takes milliseconds, and must delay neither these bytes nor a later fault.
      threads.execute(this::findClient);
      threads.execute(() -> copyStream(serverSocket, clientSocket, false));
      copyStream(clientSocket, serverSocket, true);
    }

    synchronized Optional<Node> findClient() {
      if (client == null && !isOtherClient) {
        try {
          client =
              SocketOwners.findOwner(nodes, clientSocket.getPort(), clientSocket.getLocalPort())
                  .orElse(null);
          // The recorder's own Kafka clients must not repeat the lookup for each read.
          isOtherClient = client == null && server == null;
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
      return Optional.ofNullable(client);
    }

    void closeSockets() {
      connections.remove(this);
      try (clientSocket) {
        serverSocket.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    private void copyStream(Socket input, Socket output, boolean isToServer) {
      byte[] buffer = new byte[BUFFER_BYTES];
      try {
        for (int length = 0; length >= 0; ) {
          output.getOutputStream().write(buffer, 0, length);
          length = readBytes(input, buffer);
          waitForDelay(isToServer);
          waitWhileCut(isToServer);
        }
      } catch (IOException | InterruptedException closed) {
        // The receiver has closed its socket.
      } finally {
        closeSockets();
      }
    }

    /** Returns -1 for a reset too, so that a cut hides it like the end of the stream. */
    private int readBytes(Socket input, byte[] buffer) {
      try {
        return input.getInputStream().read(buffer);
      } catch (IOException reset) {
        return -1;
      }
    }

    private void waitForDelay(boolean isToServer) throws InterruptedException {
      if (!sendDelays.isEmpty()) {
        Optional<Node> sender = isToServer ? findClient() : Optional.ofNullable(server);
        Thread.sleep(sender.map(sendDelays::get).orElse(Duration.ZERO).toMillis());
      }
    }

    private void waitWhileCut(boolean isToServer) throws InterruptedException {
      while (isCut(isToServer)) {
        Thread.sleep(CUT_POLL_MILLIS);
      }
    }

    private boolean isCut(boolean isToServer) {
      Node peer = server;
      if (peer == null) {
        return !nodesWithoutKafka.isEmpty()
            && findClient().filter(nodesWithoutKafka::contains).isPresent();
      }
      return !cuts.isEmpty()
          && findClient()
              .filter(
                  node ->
                      cuts.stream()
                          .anyMatch(
                              cut -> isToServer ? cut.test(node, peer) : cut.test(peer, node)))
              .isPresent();
    }
  }
}
