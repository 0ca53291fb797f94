package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.TextFiles;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.TerminalText;
import dev.braid.core.schema.StoredSchema;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid schemas}. */
@Command(
    name = "schemas",
    description =
        "Prints the Avro schemas that a job has stored, or decides an id that its registry cannot supply.")
public final class SchemasCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The id that --file or --reject decides, for good.")
  private @Nullable Integer id;

  @Option(
      names = "--file",
      paramLabel = "PATH",
      description = "Read the id's records with this schema, in JSON without references.")
  private @Nullable Path schemaFile;

  @Option(names = "--reject", description = "Reject and count all records with the id.")
  private boolean rejectsRecords;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    if (id == null && schemaFile == null && !rejectsRecords) {
      JsonNode listing = clientOptions.openClient().listSchemas(job, null);
      outputOptions.printResult(
          listing, output -> listing.path("schemas").forEach(entry -> printEntry(entry, output)));
      return;
    }
    if (id == null || rejectsRecords == (schemaFile != null)) {
      throw new CommandException("give --id together with either --file or --reject");
    }
    StoredSchema schema =
        schemaFile == null
            ? StoredSchema.ofRejection("an operator has declared invalid")
            : StoredSchema.ofSchema(TextFiles.readText(schemaFile, "schema file"));
    JsonNode entry = clientOptions.openClient().putSchema(job, null, id, schema);
    outputOptions.printResult(entry, output -> printEntry(entry, output));
  }

  private static void printEntry(JsonNode entry, PrintWriter output) {
    String meaning =
        entry.hasNonNull("schema")
            ? entry.get("schema").asText().replaceAll("\\s*\\R\\s*", " ").strip()
            : "rejected, as an id which " + entry.path("rejection").asText();
    output.println(entry.path("id").asInt() + "  " + TerminalText.escapeControls(meaning));
  }
}
