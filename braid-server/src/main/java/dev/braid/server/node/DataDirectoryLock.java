package dev.braid.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a second node out of a data directory. The operating system releases it after a crash. */
final class DataDirectoryLock implements Closeable {
  /** Closing any channel of a file drops the process's lock on it, so none is opened twice. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private DataDirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Creates {@code directory} if it is missing, and locks it. */
  static synchronized DataDirectoryLock acquire(Path directory) throws IOException {
    try {
      Path file = Files.createDirectories(directory).toRealPath().resolve("node.lock");
      if (!LOCKED_FILES.contains(file)) {
        FileChannel channel =
            FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        if (channel.tryLock() != null) {
          LOCKED_FILES.add(file);
          return new DataDirectoryLock(file, channel);
        }
        channel.close();
      }
    } catch (FileSystemException failure) {
      throw new IOException("data directory " + directory + " is not usable: " + failure, failure);
    }
    throw new IOException("data directory " + directory + " is in use by another node");
  }

  /**
   * Returns the random id in the locked file, after writing one if it has none. The id and the lock
   * share a file, so that no process can present the id while another holds the lock (R12).
   */
  String loadDirectoryId() throws IOException {
    String newId = UUID.randomUUID().toString();
    ByteBuffer stored = ByteBuffer.allocate(newId.length());
    if (channel.read(stored, 0) == newId.length()) {
      return new String(stored.array(), StandardCharsets.US_ASCII);
    }
    channel.write(StandardCharsets.US_ASCII.encode(newId), 0);
    channel.force(true);
    return newId;
  }

  @Override
  public void close() throws IOException {
    channel.close();
    LOCKED_FILES.remove(file);
  }
}
