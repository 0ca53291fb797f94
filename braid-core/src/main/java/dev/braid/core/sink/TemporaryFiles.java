package dev.braid.core.sink;

import dev.braid.state.store.DiskCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The numbered entries that one {@link WrittenVersions} keeps in the worker's disk cache. Calls
 * block, so they come from background threads. After the first failure, every access throws an
 * {@link UncheckedIOException}.
 */
final class TemporaryFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(TemporaryFiles.class);

  private final DiskCache disk;
  private final String namePrefix;
  private final AtomicInteger fileCount = new AtomicInteger();
  private volatile @Nullable IOException failure;
  private long readCount;

  TemporaryFiles(DiskCache disk, String namePrefix) {
    this.disk = disk;
    this.namePrefix = namePrefix;
  }

  /** Returns the number of the new file. */
  int writeFile(byte[] content) {
    int file = fileCount.getAndIncrement();
    try {
      disk.setPinned(namePrefix + file, true);
      disk.write(namePrefix + file, content);
    } catch (IOException writeFailure) {
      failure = writeFailure;
    }
    if (failure != null) {
      // A concurrent deleteAllFiles may have passed this number before the file existed.
      deleteFile(file);
    }
    checkOpen();
    return file;
  }

  long getReadCount() {
    return readCount;
  }

  byte[] readRange(int file, int offset, int length) {
    checkOpen();
    readCount++;
    try {
      byte[] bytes = disk.read(namePrefix + file, offset, length);
      if (bytes == null || bytes.length < length) {
        throw reportDamage(file, "is missing or truncated");
      }
      return bytes;
    } catch (IOException readFailure) {
      failure = readFailure;
      throw new UncheckedIOException(readFailure);
    }
  }

  /** Records that a file is unusable, and returns the exception to throw. */
  UncheckedIOException reportDamage(int file, String description) {
    IOException damage =
        new IOException("disk cache entry " + namePrefix + file + " " + description);
    failure = damage;
    return new UncheckedIOException(damage);
  }

  void checkOpen() {
    IOException knownFailure = failure;
    if (knownFailure != null) {
      throw new UncheckedIOException(knownFailure);
    }
  }

  /**
   * Makes every later access fail, without blocking. Returns whether {@link #deleteAllFiles} has
   * anything to delete.
   */
  boolean close() {
    failure = new IOException("the disk cache entries " + namePrefix + " are closed");
    return fileCount.get() > 0;
  }

  void deleteAllFiles() {
    for (int file = 0; file < fileCount.get(); file++) {
      deleteFile(file);
    }
  }

  void deleteFile(int file) {
    try {
      disk.setPinned(namePrefix + file, false);
      disk.delete(namePrefix + file);
    } catch (IOException deleteFailure) {
      LOGGER.debug(
          "Disk cache entry {}{} stays until it is evicted", namePrefix, file, deleteFailure);
    }
  }
}
