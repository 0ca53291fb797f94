package dev.braid.cli.node;

import dev.braid.core.control.StopOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The file in a node's data directory that holds the outcome of the cluster's shutdown. {@code
 * braid cluster down} reads it, because only a parent process can see an exit code.
 */
public final class ShutdownOutcomeFile {
  private final Path path;

  public ShutdownOutcomeFile(Path dataDirectory) {
    path = dataDirectory.resolve("shutdown-outcome");
  }

  /** Returns nothing if the file is missing or incomplete. */
  public Optional<StopOutcome> readOutcome() {
    try {
      return Optional.of(StopOutcome.valueOf(Files.readString(path)));
    } catch (IOException | IllegalArgumentException unreadable) {
      return Optional.empty();
    }
  }

  public void deleteOutcome() throws IOException {
    Files.deleteIfExists(path);
  }

  void writeOutcome(StopOutcome outcome) throws IOException {
    Files.writeString(path, outcome.name());
  }
}
