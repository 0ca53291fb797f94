package dev.braid.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableTest {
  /**
   * Escape, line feed, delete, the 8-bit control sequence introducer and a right-to-left override.
   */
  private static final String CONTROLS = new String(new char[] {0x1B, '\n', 0x7F, 0x9B, 0x202E});

  @Test
  void columnsAreAlignedAndMissingValuesAreDashes() throws IOException {
    JsonNode objects =
        Json.MAPPER.readTree("[{\"id\":\"source-0\",\"key\":[\"a\",1]},{\"id\":null}]");

    assertThat(formatLines(Table.ofObjects(objects, "id", "key")))
        .containsExactly("ID        KEY", "source-0  [\"a\",1]", "-         -");
  }

  @Test
  void controlCharactersInCellsAreEscapedAndLettersAreNot() {
    assertThat(formatLines(new Table("KEY").addRow("größe" + CONTROLS)))
        .containsExactly("KEY", "größe\\u001b\\u000a\\u007f\\u009b\\u202e");
  }

  @Test
  void escapedJsonKeepsItsMeaning() throws IOException {
    JsonNode value = Json.MAPPER.createObjectNode().put("key", "\\" + CONTROLS);

    String line = TerminalText.formatJson(value);

    assertThat(line).matches("[ -~]+");
    assertThat(Json.MAPPER.readTree(line)).isEqualTo(value);
  }

  private static List<String> formatLines(Table table) {
    StringWriter text = new StringWriter();
    table.print(new PrintWriter(text));
    return text.toString().lines().toList();
  }
}
