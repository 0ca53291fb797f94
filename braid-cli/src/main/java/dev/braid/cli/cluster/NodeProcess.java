package dev.braid.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The process of one node, which may have been started by an earlier command. */
interface NodeProcess {
  NodeLayout getLayout();

  Path getDataDirectory();

  Path getLogFile();

  /** Returns the node's running process, and never another one that has reused its pid. */
  Optional<ProcessHandle> findProcess() throws IOException;

  /** Starts a process that outlives this JVM. */
  void startProcess() throws IOException;

  /** Waits until the process serves clients, and throws as soon as it has exited. */
  void waitUntilReady() throws IOException;
}
