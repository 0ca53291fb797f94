package dev.braid.cli.job;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Json;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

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

  @Parameters(index = "2..*", paramLabel = "KEY")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--last",
      paramLabel = "N",
      description =
          "Reads the last N windows of one key. Each KEY is then one of its grouping values, without the window.")
  private @Nullable Integer windowCount;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description =
          "With --last: a time in the newest window, as ISO 8601 or epoch milliseconds. Default: now.")
  private @Nullable String until;

  @Option(names = "--merge", description = "With --last: merges the tumbling windows into one row.")
  private boolean isMerged;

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

  @Spec private CommandSpec spec;
  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    if (windowCount == null && isMerged) {
      throw new ParameterException(spec.commandLine(), "--merge needs --last");
    }
    if (windowCount == null && (keys.isEmpty() || until != null)) {
      throw new ParameterException(
          spec.commandLine(),
          until != null ? "--until needs --last" : "Missing required parameter: 'KEY'");
    }
    if (windowCount != null && hasJsonKeys) {
      throw new ParameterException(
          spec.commandLine(), "--last takes one KEY for each grouping value, and no --json-keys");
    }
    BraidClient client = clientOptions.openClient();
    if (windowCount != null) {
      JsonNode response = client.getWindows(job, view, keys, windowCount, until, isMerged, timeout);
      printResponse(
          response,
          isMerged ? Json.MAPPER.createArrayNode().add(response) : response.path("windows"),
          "WINDOW",
          result -> Instant.ofEpochMilli(result.path("window_start").asLong()));
    } else {
      List<?> requestedKeys = hasJsonKeys ? keys.stream().map(GetCommand::parseKey).toList() : keys;
      JsonNode results = Json.MAPPER.valueToTree(readRows(client, requestedKeys));
      printResponse(
          Json.MAPPER.createObjectNode().set("results", results),
          results,
          "KEY",
          result -> result.path("key"));
    }
  }

  private List<KeyResult> readRows(BraidClient client, List<?> requestedKeys) {
    try {
      return client.getRows(job, view, requestedKeys, timeout);
    } catch (ApiException e) {
      String message = String.valueOf(e.getMessage());
      if (e.getStatusCode() != HttpURLConnection.HTTP_BAD_REQUEST) {
        throw e;
      } else if (message.contains("is a ranking")) {
        throw new CommandException(message + ". The command is `braid top`", e);
      } else if (hasJsonKeys || !message.contains("the key's column count")) {
        throw e;
      }
      throw new CommandException(
          message
              + ". For a key of several values, write --json-keys '[\"a\",1]'"
              + (message.contains("window_start")
                  ? ", or read its latest windows with --last N"
                  : ""),
          e);
    }
  }

  private void printResponse(
      JsonNode response, JsonNode results, String labelHeader, Function<JsonNode, Object> labeler) {
    outputOptions.printResult(
        response, output -> buildTable(results, labelHeader, labeler).print(output));
    int unavailableCount = 0;
    for (JsonNode result : results) {
      unavailableCount += result.path("status").asText().equals("unavailable") ? 1 : 0;
    }
    if (unavailableCount > 0) {
      throw new CommandException(
          "%d of %d keys are unavailable after %d ms"
              .formatted(unavailableCount, results.size(), timeout.toMillis()));
    }
  }

  private static JsonNode parseKey(String key) {
    try {
      return Json.MAPPER
          .readerFor(JsonNode.class)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readValue(key);
    } catch (JsonProcessingException e) {
      throw new CommandException("the key '" + key + "' is not JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static Table buildTable(
      JsonNode results, String labelHeader, Function<JsonNode, Object> labeler) {
    Set<String> fields = new LinkedHashSet<>();
    results.forEach(result -> result.path("row").fieldNames().forEachRemaining(fields::add));
    List<String> headers = new ArrayList<>(List.of(labelHeader, "STATUS"));
    fields.forEach(field -> headers.add(field.toUpperCase(Locale.ROOT)));
    Table table = new Table(headers.toArray(String[]::new));
    for (JsonNode result : results) {
      List<Object> cells = new ArrayList<>(List.of(labeler.apply(result), result.path("status")));
      fields.forEach(field -> cells.add(result.path("row").path(field)));
      table.addRow(cells.toArray());
    }
    return table;
  }
}
