package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Remembers the directory of the local cluster that this user started last. */
final class DefaultCluster {
  private DefaultCluster() {}

  /** Returns nothing if no cluster was registered, or if its directory has been deleted. */
  static Optional<LocalCluster> findCluster() {
    Path file = getPointerFile();
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.of(Path.of(Files.readString(file)))
          .filter(Files::isDirectory)
          .map(LocalCluster::openCluster);
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }

  static void registerDirectory(Path directory) throws IOException {
    Path file = getPointerFile();
    Files.createDirectories(file.getParent());
    ClusterDirectory.writeAtomically(file, directory.toString());
  }

  private static Path getPointerFile() {
    Path home = getEnvironmentPath("HOME").orElse(Path.of(System.getProperty("user.home")));
    return getEnvironmentPath("XDG_STATE_HOME")
        .orElse(home.resolve(".local/state"))
        .resolve("braid/default-cluster");
  }

  private static Optional<Path> getEnvironmentPath(String variable) {
    return Optional.ofNullable(System.getenv(variable)).map(Path::of).filter(Path::isAbsolute);
  }
}
