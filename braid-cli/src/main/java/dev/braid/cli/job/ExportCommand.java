package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Progress;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.TerminalText;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid export}. */
@Command(
    name = "export",
    description = "Prints every row of a view as a JSON line, in no particular order.")
public final class ExportCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "VIEW")
  private String view;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continue where a failed export has stopped.")
  private @Nullable String cursor;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description =
          "How long to wait for a page whose task is recovering. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;

  private long rowCount;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    PrintWriter output = spec.commandLine().getOut();
    Progress progress = new Progress(spec.commandLine().getErr());
    do {
      JsonNode page = getPage(client);
      StringBuilder lines = new StringBuilder();
      for (JsonNode row : page.path("rows")) {
        lines.append(TerminalText.formatJson(row)).append('\n');
      }
      output.append(lines);
      if (output.checkError()) {
        throw new CommandException("cannot write to standard output");
      }
      rowCount += page.path("rows").size();
      progress.maybePrint(() -> "Exported " + rowCount + " rows");
      cursor = page.path("next_cursor").textValue();
    } while (cursor != null);
  }

  private JsonNode getPage(BraidClient client) {
    Deadline deadline = new Deadline(timeout);
    while (true) {
      try {
        return client.exportRows(job, view, cursor);
      } catch (ApiException failure) {
        if (failure.getStatusCode() == HttpURLConnection.HTTP_UNAVAILABLE
            && deadline.waitForRetry()) {
          continue;
        }
        if (cursor == null) {
          throw failure;
        }
        throw new CommandException(
            "%s. The export is incomplete after %d rows: continue it with --cursor %s"
                .formatted(failure.getMessage(), rowCount, cursor),
            failure);
      }
    }
  }
}
