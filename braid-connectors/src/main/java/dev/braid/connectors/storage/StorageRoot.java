package dev.braid.connectors.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The root directory of a store, which is never created here, and the directories below it. */
final class StorageRoot {
  private final Path path;
  private final AtomicReference<@Nullable Object> firstFileKey = new AtomicReference<>();

  StorageRoot(Path path) {
    this.path = path.toAbsolutePath().normalize();
  }

  Path getPath() {
    return path;
  }

  /** Returns the file of the object {@code name}, which always lies below the root. */
  Path resolveName(String name) {
    ObjectNames.checkName(name);
    return path.resolve(name);
  }

  /**
   * Throws unless the root is the directory that this process saw first. An unmounted volume leaves
   * another, empty directory at the same path, which must not pass for an empty store.
   */
  void checkAvailable() throws IOException {
    BasicFileAttributes attributes;
    try {
      attributes = Files.readAttributes(path, BasicFileAttributes.class);
    } catch (NoSuchFileException missing) {
      throw new IOException("storage directory " + path + " does not exist", missing);
    }
    if (!attributes.isDirectory()) {
      throw new IOException("storage path " + path + " is not a directory");
    }
    firstFileKey.compareAndSet(null, attributes.fileKey());
    if (!Objects.equals(firstFileKey.get(), attributes.fileKey())) {
      throw new ReplacedDirectoryException(path);
    }
  }

  /** Durably creates {@code directory} and its missing ancestors below the root. */
  void createDirectories(Path directory) throws IOException {
    if (directory.equals(path) || Files.isDirectory(directory)) {
      return;
    }
    Path parent = path;
    for (Path segment : path.relativize(directory)) {
      Path child = parent.resolve(segment);
      try {
        Files.createDirectory(child);
      } catch (FileAlreadyExistsException exists) {
        // Its creator may not have synchronized the parent yet.
      }
      syncDirectory(parent);
      parent = child;
    }
  }

  /** Deletes the ancestors of {@code file} that are empty, up to but excluding the root. */
  void deleteEmptyAncestors(Path file) throws IOException {
    try {
      for (Path parent = getParent(file); !parent.equals(path); parent = getParent(parent)) {
        Files.deleteIfExists(parent);
      }
    } catch (DirectoryNotEmptyException inUse) {
      // Every further ancestor contains this one.
    }
  }

  static Path getParent(Path file) {
    return Objects.requireNonNull(file.getParent());
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
