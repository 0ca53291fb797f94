package dev.braid.localkafka;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Hands out ranges of ports in rotation to all processes of a user. A port looks free while its
 * node is starting or stopped, so clusters that chose at random would sometimes choose the same.
 */
public final class PortRanges {
  private static final int FIRST_PORT = 10_000;

  private static final int MIN_END_PORT = 15_000;
  private static final int MAX_END_PORT = 32_768;

  /** From here on, any outgoing connection may take the port of a starting or stopped node. */
  private static final int FIRST_EPHEMERAL_PORT = readFirstEphemeralPort();

  private static final int MAX_ATTEMPT_COUNT = 1000;

  /** Processes with different values of java.io.tmpdir still share the ports. */
  private static final Path SHARED_DIRECTORY = Path.of("/tmp");

  private PortRanges() {}

  /**
   * Returns the first of {@code portCount} consecutive loopback ports that are free and not
   * reserved.
   */
  public static int findFreeRange(int portCount, Set<Integer> reservedPorts) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int first = takeNextRange(portCount);
      if (IntStream.range(first, first + portCount)
          .allMatch(port -> !reservedPorts.contains(port) && isFree(port))) {
        return first;
      }
    }
    throw new IOException("found no %d consecutive free ports".formatted(portCount));
  }

  public static int findFreePort() throws IOException {
    return findFreeRange(1, Set.of());
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static int readFirstEphemeralPort() {
    try (Scanner range =
        new Scanner(Files.newBufferedReader(Path.of("/proc/sys/net/ipv4/ip_local_port_range")))) {
      return Math.max(MIN_END_PORT, Math.min(range.nextInt(), MAX_END_PORT));
    } catch (IOException notLinux) {
      return MAX_END_PORT;
    }
  }

  /** Returns the first of the next {@code portCount} ports, which other programs may be using. */
  private static synchronized int takeNextRange(int portCount) throws IOException {
    Path directory =
        Files.isWritable(SHARED_DIRECTORY)
            ? SHARED_DIRECTORY
            : Path.of(System.getProperty("java.io.tmpdir"));
    Path cursorFile = directory.resolve(".braid-next-port-" + System.getProperty("user.name"));
    try (FileChannel file =
            FileChannel.open(cursorFile, CREATE, READ, WRITE, LinkOption.NOFOLLOW_LINKS);
        FileLock unused = file.lock()) {
      ByteBuffer cursor = ByteBuffer.allocate(Integer.BYTES);
      int firstPort =
          file.read(cursor, 0) == Integer.BYTES
              ? cursor.getInt(0)
              : ThreadLocalRandom.current().nextInt(FIRST_PORT, FIRST_EPHEMERAL_PORT);
      if (firstPort < FIRST_PORT || firstPort > FIRST_EPHEMERAL_PORT - portCount) {
        firstPort = FIRST_PORT;
      }
      file.write(cursor.clear().putInt(0, firstPort + portCount), 0);
      return firstPort;
    }
  }
}
