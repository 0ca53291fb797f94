package dev.braid.cli.job;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid list}. */
@Command(
    name = "list",
    description =
        "Prints the rows of a distributed view that share a prefix, such as one seller's.")
public final class ListCommand implements Runnable {
  private static final int MAX_PAGE_ROW_COUNT = 10_000;

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "VIEW")
  private String view;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "VALUE",
      description = "One value for each column of DISTRIBUTED BY.")
  private List<String> prefix;

  @Option(
      names = "--order-by",
      paramLabel = "COLUMN",
      description = "Rank the rows by a numeric column, highest first. Default: no order.")
  private @Nullable String orderColumn;

  @Option(names = "--ascending", description = "Rank the lowest value first.")
  private boolean isAscending;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Print at most N rows. Default: 100 with --order-by, and otherwise all.")
  private @Nullable Integer limit;

  @Option(
      names = "--window-start",
      paramLabel = "TIME",
      description =
          "The window to read, in epoch milliseconds or ISO 8601. Default: the oldest that contains the present.")
  private @Nullable String windowStart;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    Map<String, @Nullable Object> parameters = new HashMap<>();
    parameters.put("order_by", orderColumn);
    parameters.put("ascending", isAscending);
    parameters.put("window_start", windowStart);
    int maxRowCount = Objects.requireNonNullElse(limit, Integer.MAX_VALUE);
    ArrayNode rows = Json.MAPPER.createArrayNode();
    ObjectNode page;
    do {
      Integer pageLimit = Math.min(MAX_PAGE_ROW_COUNT, maxRowCount - rows.size());
      parameters.put("limit", orderColumn != null ? limit : pageLimit);
      page = (ObjectNode) client.getPrefix(job, view, prefix, parameters);
      page.path("rows").forEach(rows::add);
      parameters.put("cursor", page.path("next_cursor").textValue());
      // The default window can change between two pages.
      parameters.put("window_start", page.get("window_start"));
    } while (page.hasNonNull("next_cursor") && rows.size() < maxRowCount);
    page.remove("next_cursor");
    outputOptions.printResult(page.set("rows", rows), output -> Table.printRows(rows, output));
  }
}
