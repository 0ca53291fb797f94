package dev.braid.connectors.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The new content of an object, in a temporary file that any other writer of that object may
 * delete.
 *
 * <p>This gives compare-and-swap without a lock. A writer creates its file, deletes its
 * competitors' files, reads the object, and renames its file over the object. Of two overlapping
 * writers, the one that created its file later scans after both files exist. Either it deletes the
 * other file, whose rename then fails, or that rename has happened, and it reads the result. A
 * paused or killed writer therefore blocks nobody, and cannot overwrite a later write.
 */
final class StagedFile implements AutoCloseable {
  /** No object name contains a tilde, so no listing covers this directory. */
  static final String DIRECTORY_NAME = "~staging";

  /** The hash of the object's name, the creation time for earlier releases, and a unique suffix. */
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]+)_[0-9]{1,18}_.+");

  private static final long MAX_AGE_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Bounds the direct buffer that the JDK caches for each thread that writes from the heap. */
  private static final int WRITE_CHUNK_BYTES = 256 << 10;

  private final Path directory;
  private final String nameHash;
  private final Path file;

  StagedFile(StorageRoot root, String objectName) throws IOException {
    directory = root.getPath().resolve(DIRECTORY_NAME);
    root.createDirectories(directory);
    nameHash = Long.toHexString(Hashing.xxh3_64().hashCharsToLong(objectName));
    file = directory.resolve(nameHash + "_" + System.currentTimeMillis() + "_" + UUID.randomUUID());
  }

  void writeContent(byte[] content) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int offset = 0; offset < content.length; ) {
        int length = Math.min(WRITE_CHUNK_BYTES, content.length - offset);
        offset += channel.write(ByteBuffer.wrap(content, offset, length));
      }
      channel.force(true);
    }
  }

  /** Deletes the other staged files of this object, and those that killed writers left behind. */
  void abortCompetitors() throws IOException {
    // The file system stamps all files, so the writers' clocks may differ.
    long oldestMillis = readModifiedMillis(file) - MAX_AGE_MILLIS;
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        Matcher parts = FILE_NAME.matcher(entry.getFileName().toString());
        if (!entry.equals(file)
            && parts.matches()
            && (parts.group(1).equals(nameHash) || readModifiedMillis(entry) < oldestMillis)) {
          Files.deleteIfExists(entry);
        }
      }
    }
  }

  /** Returns 0 if another writer has deleted or renamed {@code path}. */
  private static long readModifiedMillis(Path path) throws IOException {
    try {
      return Files.getLastModifiedTime(path).toMillis();
    } catch (NoSuchFileException absent) {
      return 0;
    }
  }

  /** Returns false, with no effect, if this file or the directory of {@code target} is gone. */
  boolean renameTo(Path target) throws IOException {
    try {
      Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (NoSuchFileException aborted) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
