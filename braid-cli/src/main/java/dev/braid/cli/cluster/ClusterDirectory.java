package dev.braid.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Json;
import dev.braid.connectors.storage.BlockingObjectStores;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;

/**
 * The files of a local cluster. Nothing that a later command needs lies in a node's data directory.
 *
 * @param root a real path, since it is part of the identity of the cluster's processes
 */
record ClusterDirectory(Path root) {
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(5);

  Path getDataDirectory(String nodeId) {
    return root.resolve(nodeId);
  }

  Path getFunctionDirectory() {
    return root.resolve("functions");
  }

  Path getLogFile(String nodeId) {
    return root.resolve("logs").resolve(nodeId + ".log");
  }

  Path getPidFile(String nodeId) {
    return root.resolve("pids").resolve(nodeId + ".pid");
  }

  String formatStorageUri(ClusterSettings settings) {
    String external = settings.storage();
    // Path.toUri() appends a slash if the directory exists.
    return external != null
        ? external
        : root.resolve("storage").toUri().toString().replaceFirst("/$", "");
  }

  /**
   * Validates the store's URI. Only a new cluster creates the directory of a {@code file:} store:
   * an existing one would silently start without its jobs.
   */
  void prepareStorage(ClusterSettings settings, boolean isNewCluster) throws IOException {
    String storage = formatStorageUri(settings);
    URI uri;
    try {
      uri = URI.create(storage);
      BlockingObjectStores.checkUri(uri);
    } catch (IllegalArgumentException e) {
      throw new CommandException("invalid --storage: " + e.getMessage(), e);
    }
    if (!"file".equalsIgnoreCase(uri.getScheme())) {
      return;
    }
    if (isNewCluster) {
      Files.createDirectories(Path.of(uri));
    } else if (!Files.isDirectory(Path.of(uri))) {
      throw new CommandException(
          "the cluster's storage "
              + storage
              + " is missing; restore it, or create it to start without jobs");
    }
  }

  /**
   * Excludes other commands that start or stop this cluster's nodes, until the result is closed.
   */
  Closeable acquireLock() throws IOException {
    Path lockFile = root.resolve("cluster.lock");
    FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    Deadline deadline = new Deadline(LOCK_TIMEOUT);
    try {
      while (!tryLock(channel)) {
        if (!deadline.waitForRetry()) {
          throw new CommandException(
              "another command has held " + lockFile + " for " + LOCK_TIMEOUT.toSeconds() + " s");
        }
      }
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    return channel;
  }

  Optional<ClusterLayout> findLayout() {
    if (!Files.exists(getLayoutFile())) {
      return Optional.empty();
    }
    ClusterLayout layout = readJson(getLayoutFile(), ClusterLayout.class);
    if (layout.version() != ClusterLayout.VERSION) {
      throw new CommandException(
          "%s has version %d, expected %d"
              .formatted(getLayoutFile(), layout.version(), ClusterLayout.VERSION));
    }
    return Optional.of(hasSecuredManifest() ? layout.markSecured() : layout);
  }

  /** The layouts of earlier releases lack {@code is_secured}, but their manifests tell. */
  private boolean hasSecuredManifest() {
    return hasManifest()
        && readManifest().listUrls().stream().anyMatch(url -> url.getScheme().equals("https"));
  }

  ClusterLayout readLayout() {
    return findLayout()
        .orElseThrow(
            () -> new CommandException(root + " holds no cluster; `braid cluster up` creates one"));
  }

  void writeLayout(ClusterLayout layout) throws IOException {
    writeJson(getLayoutFile(), layout);
  }

  void deleteLayout() throws IOException {
    Files.deleteIfExists(getLayoutFile());
  }

  boolean hasManifest() {
    return Files.exists(getManifestFile());
  }

  ClusterManifest readManifest() {
    return readJson(getManifestFile(), ClusterManifest.class);
  }

  void writeManifest(ClusterManifest manifest) throws IOException {
    writeJson(getManifestFile(), manifest);
  }

  /** Replaces {@code file} so that a reader sees its old or its new content, never a part. */
  static void writeAtomically(Path file, String content) throws IOException {
    Path temporaryFile =
        file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid());
    Files.writeString(
        temporaryFile,
        content,
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getLayoutFile() {
    return root.resolve("layout.json");
  }

  private Path getManifestFile() {
    return root.resolve("cluster.json");
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException heldByAnotherThread) {
      return false;
    }
  }

  private static void writeJson(Path file, Object value) throws IOException {
    writeAtomically(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  private static <T> T readJson(Path file, Class<T> type) {
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (JsonProcessingException e) {
      throw new CommandException(file + " is malformed: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }
}
