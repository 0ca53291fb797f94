package dev.braid.blackbox.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the node that has opened a loopback connection, in Linux's /proc. All nodes use the same
 * advertised addresses, so a proxy cannot tell its clients apart in another way.
 */
final class SocketOwners {
  private static final int LOCAL_ADDRESS_FIELD = 1;
  private static final int REMOTE_ADDRESS_FIELD = 2;
  private static final int INODE_FIELD = 9;

  private SocketOwners() {}

  /** Returns nothing if the client has already closed the connection. */
  static Optional<Node> findOwner(List<Node> nodes, int clientPort, int serverPort)
      throws IOException {
    for (String table : List.of("tcp6", "tcp")) {
      Optional<Path> link =
          findSocketLink(Path.of("/proc/self/net", table), clientPort, serverPort);
      if (link.isPresent()) {
        return nodes.stream().filter(node -> hasDescriptor(node, link.get())).findAny();
      }
    }
    return Optional.empty();
  }

  private static Optional<Path> findSocketLink(Path table, int clientPort, int serverPort)
      throws IOException {
    if (!Files.exists(table)) {
      return Optional.empty();
    }
    String clientSuffix = ":%04X".formatted(clientPort);
    String serverSuffix = ":%04X".formatted(serverPort);
    try (Stream<String> lines = Files.lines(table)) {
      return lines
          .filter(line -> line.contains(clientSuffix))
          .map(line -> line.strip().split(" +", -1))
          .filter(fields -> fields[LOCAL_ADDRESS_FIELD].endsWith(clientSuffix))
          .filter(fields -> fields[REMOTE_ADDRESS_FIELD].endsWith(serverSuffix))
          .map(fields -> Path.of("socket:[" + fields[INODE_FIELD] + "]"))
          .findAny();
    }
  }

  private static boolean hasDescriptor(Node node, Path link) {
    try (Stream<Path> descriptors =
        Files.list(Path.of("/proc/" + node.findPid().orElse(0) + "/fd"))) {
      return descriptors.anyMatch(descriptor -> isLinkTo(descriptor, link));
    } catch (IOException | UncheckedIOException processEnded) {
      return false;
    }
  }

  private static boolean isLinkTo(Path descriptor, Path link) {
    try {
      return Files.readSymbolicLink(descriptor).equals(link);
    } catch (IOException descriptorClosed) {
      return false;
    }
  }
}
