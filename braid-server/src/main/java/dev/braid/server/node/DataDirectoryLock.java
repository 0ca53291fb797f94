package dev.braid.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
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
            FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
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

  @Override
  public void close() throws IOException {
    channel.close();
    LOCKED_FILES.remove(file);
  }
}
