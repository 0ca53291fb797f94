package dev.braid.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Braid;
import dev.braid.cli.Json;
import dev.braid.cli.output.TerminalText;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  @Test
  void linesEqualTheFormattedRows() throws IOException {
    String body =
        """
        {"later":{"rows":[1]},"rows":[{"k":"a}],{ b","n":-1.50,"v":null},{"k":"\\u000a\\u001f\\"\\\\"},\
        {"k":"é%c%c"},{"k":"x","n":123456789012345678901234567890},{
        "k":true}],"next_cursor":"1ab"}"""
            .formatted(0x202E, 0x7F);
    StringBuilder expected = new StringBuilder();
    for (JsonNode row : Json.MAPPER.readTree(body).path("rows")) {
      expected.append(TerminalText.formatJson(row)).append('\n');
    }

    ExportedPage page = new ExportedPage(body.getBytes(UTF_8));

    assertThat(page.formatLines()).isEqualTo(new ExportedPage.Lines(expected.toString(), 5, "1ab"));
    assertThat(page.peekNextCursor()).isEqualTo("1ab");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<html>", "[]", "{\"rows\":[{\"k\":1}", "{\"rows\":[1]}"})
  void bodyThatIsNoPageFails(String body) {
    assertThatThrownBy(() -> new ExportedPage(body.getBytes(UTF_8)).formatLines())
        .isInstanceOf(ApiException.class);
  }

  @Test
  void eachPageIsRequestedAndPrintedOnce() throws IOException {
    try (FakeNode node = new FakeNode()) {
      node.addResponse(200, "{'rows':[{'k':1}],'next_cursor':'a'}");
      node.addResponse(200, "{'next_cursor':'b','rows':[]}");
      node.addResponse(200, "{'rows':[{'k':2}],'next_cursor':null}");

      assertThat(runExport(node)).isZero();
      assertThat(output).hasToString("{\"k\":1}\n{\"k\":2}\n");
      assertThat(node.listRequests())
          .map(request -> request.replaceFirst(".*limit=\\d+", ""))
          .containsExactly("", "&cursor=a", "&cursor=b");
    }
  }

  @Test
  void failureNamesTheCursorAfterThePrintedRows() throws IOException {
    try (FakeNode node = new FakeNode()) {
      node.addResponse(200, "{'rows':[{'k':1}],'next_cursor':'a'}");
      node.addResponse(404, "{'error':'no job'}");
      node.addResponse(404, "{'error':'no job'}");

      assertThat(runExport(node)).isNotZero();
      assertThat(output).hasToString("{\"k\":1}\n");
      assertThat(errors.toString()).contains("after 1 rows: continue it with --cursor a");
    }
  }

  private int runExport(FakeNode node) {
    return Braid.executeBraid(
        new PrintWriter(output),
        new PrintWriter(errors),
        "export",
        "job",
        "view",
        "--url",
        node.getUrl().toString());
  }
}
