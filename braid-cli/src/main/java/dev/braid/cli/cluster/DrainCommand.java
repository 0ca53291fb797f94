package dev.braid.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.output.OutputOptions;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid drain}. */
@Command(
    name = "drain",
    description =
        "Moves all tasks off a worker, and returns when it is empty. It stays empty until it restarts.")
public final class DrainCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "WORKER", description = "An id that `braid status` lists.")
  private String worker;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "How long to wait. The drain goes on afterwards. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    Deadline deadline = new Deadline(timeout);
    int printedCount = 0;
    while (true) {
      JsonNode drain = printedCount == 0 ? client.drainWorker(worker) : client.pollDrain(worker);
      int taskCount = drain.required("task_count").asInt();
      if (taskCount == 0) {
        outputOptions.printResult(drain, output -> output.println(worker + " is drained."));
        return;
      }
      if (taskCount != printedCount) {
        printedCount = taskCount;
        spec.commandLine().getErr().println("Tasks left on " + worker + ": " + taskCount);
      }
      if (!deadline.waitForRetry(POLL_INTERVAL)) {
        throw new CommandException(
            "%s still has %d tasks and keeps draining. Tasks move a few at a time, and wait while their job is not running; see `braid status`"
                .formatted(worker, taskCount));
      }
    }
  }
}
