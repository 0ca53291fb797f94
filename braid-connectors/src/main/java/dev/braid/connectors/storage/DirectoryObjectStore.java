package dev.braid.connectors.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An object store in a directory that several processes share. An object is the file at its name,
 * and its tag is a hash of its content. {@link StagedFile} orders the writes of one object. A
 * deletion is not ordered against a compare-and-swap of the same object that overlaps with it.
 */
public final class DirectoryObjectStore implements BlockingObjectStore {
  private static final int MAX_WRITE_ATTEMPTS = 20;
  private static final long BACKOFF_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Bounds the direct buffer that the JDK caches for each thread that reads into the heap. */
  private static final int READ_CHUNK_BYTES = 256 << 10;

  private interface FileOperation<T> {
    T run() throws IOException;
  }

  private final StorageRoot root;

  /** Uses {@code rootDirectory}. While that does not exist, every request fails. */
  public DirectoryObjectStore(Path rootDirectory) {
    root = new StorageRoot(rootDirectory);
  }

  @Override
  public Optional<StoredObject> get(String name) throws IOException {
    return getRange(name, 0, Integer.MAX_VALUE)
        .map(content -> new StoredObject(content, computeTag(content)));
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) throws IOException {
    Path file = root.resolveName(name);
    return runUnlessAbsent(() -> readRange(file, offset, length));
  }

  @Override
  public String put(String name, byte[] content) throws IOException {
    return writeObject(name, content, () -> true).orElseThrow();
  }

  @Override
  public Optional<String> compareAndSwap(String name, @Nullable String expectedTag, byte[] content)
      throws IOException {
    FileOperation<Boolean> hasExpectedTag =
        () -> get(name).map(StoredObject::tag).equals(Optional.ofNullable(expectedTag));
    // A writer that has already lost must not abort one that can still win.
    return hasExpectedTag.run() ? writeObject(name, content, hasExpectedTag) : Optional.empty();
  }

  @Override
  public List<ObjectSummary> list(String prefix) throws IOException {
    ObjectNames.checkPrefix(prefix);
    Path directory = root.resolveName(prefix.substring(0, prefix.length() - 1));
    List<ObjectSummary> objects = listDirectory(directory, prefix);
    objects.removeIf(object -> !ObjectNames.isValidName(object.name()));
    objects.sort(Comparator.comparing(ObjectSummary::name));
    return objects;
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = root.resolveName(name);
    FileOperation<Path> deletion =
        () -> {
          Files.delete(file);
          return file;
        };
    if (runUnlessAbsent(deletion).isPresent()) {
      root.deleteEmptyAncestors(file);
    }
  }

  private Optional<String> writeObject(
      String name, byte[] content, FileOperation<Boolean> condition) throws IOException {
    Path file = root.resolveName(name);
    Path directory = StorageRoot.getParent(file);
    for (int attempt = 1; attempt <= MAX_WRITE_ATTEMPTS; attempt++) {
      root.checkAvailable();
      try (StagedFile staged = new StagedFile(root, name)) {
        staged.writeContent(content);
        staged.abortCompetitors();
        if (!condition.run()) {
          return Optional.empty();
        }
        if (createDirectory(directory) && staged.renameTo(file)) {
          StorageRoot.syncDirectory(directory);
          return Optional.of(computeTag(content));
        }
      }
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(attempt * BACKOFF_STEP_NANOS));
    }
    throw new IOException(
        "concurrent writers aborted " + MAX_WRITE_ATTEMPTS + " attempts to write '" + name + "'");
  }

  /** Returns false if a concurrent deletion removed an ancestor of {@code directory}. */
  private boolean createDirectory(Path directory) throws IOException {
    try {
      root.createDirectories(directory);
      return true;
    } catch (NoSuchFileException removed) {
      return false;
    }
  }

  private List<ObjectSummary> listDirectory(Path directory, String prefix) throws IOException {
    List<ObjectSummary> objects = new ArrayList<>();
    for (Path entry : runUnlessAbsent(() -> readEntries(directory)).orElse(List.of())) {
      String name = prefix + entry.getFileName();
      BasicFileAttributes attributes =
          runUnlessAbsent(() -> Files.readAttributes(entry, BasicFileAttributes.class))
              .orElse(null);
      if (attributes != null && attributes.isDirectory()) {
        objects.addAll(listDirectory(entry, name + "/"));
      } else if (attributes != null) {
        objects.add(new ObjectSummary(name, attributes.size()));
      }
    }
    return objects;
  }

  /**
   * Returns empty if the file of {@code operation} does not exist. An outage may end between the
   * operation and the check of the root, so absence counts only when it is seen twice.
   */
  private <T> Optional<T> runUnlessAbsent(FileOperation<T> operation) throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      root.checkAvailable();
      try {
        return Optional.of(operation.run());
      } catch (NoSuchFileException absent) {
        root.checkAvailable();
      }
    }
    return Optional.empty();
  }

  private static List<Path> readEntries(Path directory) throws IOException {
    List<Path> entries = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      stream.forEach(entries::add);
    }
    return entries;
  }

  private static byte[] readRange(Path file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] content = new byte[(int) Math.max(0, Math.min(length, channel.size() - offset))];
      for (int position = 0; position < content.length; ) {
        int chunkBytes = Math.min(READ_CHUNK_BYTES, content.length - position);
        int count = channel.read(ByteBuffer.wrap(content, position, chunkBytes), offset + position);
        if (count < 0) {
          throw new EOFException(file + " was truncated during a read");
        }
        position += count;
      }
      return content;
    }
  }

  private static String computeTag(byte[] content) {
    return Hashing.xxh3_128().hashBytesTo128Bits(content).toString();
  }
}
