package dev.braid.cli.node;

import dev.braid.server.node.Node;
import dev.braid.server.node.NodeOptions;
import dev.braid.server.node.WorkerNode;
import dev.braid.server.node.WorkerOptions;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code braid worker}. */
@Command(
    name = "worker",
    sortOptions = false,
    preprocessor = NodeConfiguration.class,
    description = "Runs one worker in the foreground.")
public final class WorkerCommand extends NodeCommand {
  @Option(
      names = "--rack",
      paramLabel = "NAME",
      description = "The failure domain. Default: ${DEFAULT-VALUE}.")
  private String rack = "rack-0";

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops. Default: one for each core.")
  private int loopCount = WorkerOptions.getDefaultLoopCount();

  @Option(
      names = "--disk-cache-mib",
      paramLabel = "N",
      description = "The disk cache's limit. Default: half of the data directory's file system.")
  private @Nullable Integer diskCacheMebibytes;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How long SIGTERM waits for the tasks to move away. Default: ${DEFAULT-VALUE}.")
  private Duration drainTimeout;

  @Override
  Duration getExitTimeout() {
    return drainTimeout;
  }

  @Override
  Node startNode(NodeOptions options) throws IOException {
    if (diskCacheMebibytes != null && diskCacheMebibytes < 1) {
      throw new IllegalArgumentException(
          "--disk-cache-mib is " + diskCacheMebibytes + ", expected at least 1");
    }
    Long diskCacheBytes =
        diskCacheMebibytes == null ? null : Long.valueOf((long) diskCacheMebibytes << 20);
    return WorkerNode.start(new WorkerOptions(options, rack, loopCount, diskCacheBytes));
  }
}
