package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Json;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.TerminalText;
import dev.braid.cli.transfer.CopyLocation;
import dev.braid.core.job.JobFile;
import dev.braid.core.job.JobTopology;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid sql}. */
@Command(
    name = "sql",
    description = "Prints the job file with which a job was last submitted or updated.")
public final class SqlCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "JOB_OR_URI",
      description = "A job, or a copy of `braid backup --to`.")
  private String job;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    ObjectNode definition =
        CopyLocation.isLocation(job)
            ? readCopy()
            : (ObjectNode) clientOptions.openClient().getDefinition(job, null);
    definition.remove("description");
    if (!definition.hasNonNull("sql")) {
      throw new CommandException(
          "job %s was submitted by a release that stored no SQL; its next update or resumption stores it"
              .formatted(job));
    }
    outputOptions.printResult(
        definition,
        output -> {
          output.print(definition.get("sql").asText());
          for (Map.Entry<String, JsonNode> parameter : definition.path("parameters").properties()) {
            spec.commandLine()
                .getErr()
                .println(
                    TerminalText.escapeControls(
                        "parameter: --set "
                            + parameter.getKey()
                            + "="
                            + parameter.getValue().asText()));
          }
        });
  }

  private ObjectNode readCopy() {
    try (CopyLocation source = CopyLocation.openLocation(job, /* createsDirectory= */ false)) {
      JobTopology topology = source.readIndex().description().topology();
      ObjectNode definition =
          Json.MAPPER
              .createObjectNode()
              .put("name", topology.name())
              .put("instance", topology.uniqueName());
      JobFile file = topology.file();
      return file == null
          ? definition
          : definition
              .put("sql", file.sql())
              .set("parameters", Json.MAPPER.valueToTree(file.parameters()));
    }
  }
}
