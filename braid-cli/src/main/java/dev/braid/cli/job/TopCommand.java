package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid top}. */
@Command(name = "top", description = "Prints the rows of a ranking, best first.")
public final class TopCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "RANKING")
  private String ranking;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Print only the first N rows. Default: the ranking's LIMIT.")
  private @Nullable Integer limit;

  @Option(
      names = "--window-start",
      paramLabel = "TIME",
      description =
          "The window to rank, in epoch milliseconds or ISO 8601. Default: the oldest that contains the present.")
  private @Nullable String windowStart;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    JsonNode reply = clientOptions.openClient().getTop(job, ranking, limit, windowStart);
    outputOptions.printResult(
        reply,
        output -> {
          Table.printRows(reply.path("rows"), output);
          output.println(
              "Ranked through " + reply.path("ranked_through").asText("an unknown time"));
        });
  }
}
