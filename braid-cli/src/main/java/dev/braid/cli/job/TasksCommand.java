package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code braid tasks}. */
@Command(name = "tasks", description = "Lists the tasks of a job.")
public final class TasksCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    JsonNode response = clientOptions.openClient().getTasks(job);
    Table table =
        Table.ofObjects(
            response.path("tasks"),
            "id",
            "kind",
            "worker",
            "epoch",
            "state",
            "restored_bytes",
            "is_state_local");
    outputOptions.printResult(response, table::print);
  }
}
