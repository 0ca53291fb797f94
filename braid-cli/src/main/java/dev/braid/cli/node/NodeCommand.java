package dev.braid.cli.node;

import dev.braid.cli.CommandException;
import dev.braid.core.control.StopOutcome;
import dev.braid.server.node.ListenAddress;
import dev.braid.server.node.Node;
import dev.braid.server.node.NodeOptions;
import dev.braid.server.transport.NameCache;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node until the process is told to exit. */
abstract class NodeCommand implements Callable<Integer> {
  /** {@link NodeConfiguration} has applied it before the other options are parsed. */
  @Option(
      names = "--config",
      paramLabel = "PATH",
      description =
          "A TOML file whose keys are these options. A variable such as BRAID_DATA_DIRECTORY"
              + " overrides it, and the command line overrides both.")
  @Nullable Path configurationFile;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "Unique in the cluster.")
  private String id;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The node addresses of all coordinators.")
  private List<String> coordinatorAddresses;

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URI",
      description = "The object store that all nodes share: file:///PATH or s3://BUCKET/PREFIX.")
  private URI storage;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "PATH",
      description =
          "For a worker's caches, which may be deleted while it is stopped, and for a coordinator's id, which should be kept.")
  private Path dataDirectory;

  @Option(
      names = "--function-directory",
      paramLabel = "PATH",
      description = "The jars that CREATE FUNCTION can use. Default: none.")
  private @Nullable Path functionDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7401",
      description = "The listener for other nodes. Default: ${DEFAULT-VALUE}.")
  private String nodeAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where other nodes reach that listener. Default: its own address.")
  private @Nullable String advertisedNodeAddress;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7400",
      description = "The HTTP listener. Default: ${DEFAULT-VALUE}.")
  private String httpAddress;

  @Option(
      names = "--http-advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach that listener. Default: its own address.")
  private @Nullable String advertisedHttpAddress;

  @Mixin private SecurityOptions security;

  abstract Node startNode(NodeOptions options) throws IOException;

  Duration getExitTimeout() {
    return Duration.ofMinutes(5);
  }

  @Override
  public Integer call() throws InterruptedException {
    NameCache.shortenLifetime();
    Node node;
    try {
      node =
          startNode(
              new NodeOptions(
                  id,
                  ListenAddress.parse(nodeAddress, advertisedNodeAddress),
                  ListenAddress.parse(httpAddress, advertisedHttpAddress),
                  coordinatorAddresses,
                  storage,
                  dataDirectory,
                  functionDirectory,
                  security.readSettings(System.getenv()),
                  security.readKafkaSettings()));
    } catch (IOException | IllegalArgumentException e) {
      throw new CommandException("cannot start " + id + ": " + e.getMessage(), e);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "node-shutdown"));
    node.awaitClose();
    return ExitCode.OK;
  }

  /**
   * Runs on SIGTERM and SIGINT. A JVM that ends before this hook is added exits with 143 or 130.
   */
  private void stopNode(Node node) {
    Optional<StopOutcome> outcome = node.prepareExit(getExitTimeout());
    outcome.ifPresent(this::writeOutcome);
    node.close();
    boolean isComplete = outcome.orElse(StopOutcome.COMPLETE) == StopOutcome.COMPLETE;
    // In a shutdown hook, nothing else can replace the signal's exit code.
    Runtime.getRuntime().halt(isComplete ? ExitCode.OK : ExitCode.SOFTWARE);
  }

  private void writeOutcome(StopOutcome outcome) {

    try {
      new ShutdownOutcomeFile(dataDirectory).writeOutcome(outcome);
    } catch (IOException e) {
      System.err.println("Cannot write the shutdown's outcome to " + dataDirectory + ": " + e);
    }
  }
}
