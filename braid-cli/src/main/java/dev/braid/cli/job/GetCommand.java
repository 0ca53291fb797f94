package dev.braid.cli.job;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Json;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid get}. */
@Command(
    name = "get",
    description =
        "Reads rows of a view. Fails if a key is unavailable, but not if it has no events.")
public final class GetCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "VIEW")
  private String view;

  @Parameters(index = "2..*", arity = "1..*", paramLabel = "KEY")
  private List<String> keys;

  @Option(
      names = "--json-keys",
      description = "Each KEY is JSON: an array for several grouping columns, null for NULL.")
  private boolean hasJsonKeys;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description = "How long to wait for a key that is recovering. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    List<?> requestedKeys = hasJsonKeys ? keys.stream().map(GetCommand::parseKey).toList() : keys;
    List<KeyResult> results = clientOptions.openClient().getRows(job, view, requestedKeys, timeout);
    ObjectNode response =
        Json.MAPPER.createObjectNode().set("results", Json.MAPPER.valueToTree(results));
    outputOptions.printResult(response, output -> printRows(results, output));
    long unavailableCount =
        results.stream().filter(result -> result.status().equals("unavailable")).count();
    if (unavailableCount > 0) {
      throw new CommandException(
          "%d of %d keys are unavailable after %d ms"
              .formatted(unavailableCount, results.size(), timeout.toMillis()));
    }
  }

  private static JsonNode parseKey(String key) {
    try {
      return Json.MAPPER.readValue(key, JsonNode.class);
    } catch (JsonProcessingException e) {
      throw new CommandException("the key '" + key + "' is not JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static void printRows(List<KeyResult> results, PrintWriter output) {
    List<String> fields = new ArrayList<>();
    results.stream()
        .map(KeyResult::row)
        .filter(Objects::nonNull)
        .findAny()
        .ifPresent(row -> row.fieldNames().forEachRemaining(fields::add));
    List<String> headers = new ArrayList<>(List.of("KEY", "STATUS"));
    fields.forEach(field -> headers.add(field.toUpperCase(Locale.ROOT)));
    Table table = new Table(headers.toArray(String[]::new));
    for (KeyResult result : results) {
      JsonNode row = Objects.requireNonNullElse(result.row(), Json.MAPPER.missingNode());
      List<Object> cells = new ArrayList<>(List.of(result.key(), result.status()));
      fields.forEach(field -> cells.add(row.path(field)));
      table.addRow(cells.toArray());
    }
    table.print(output);
  }
}
