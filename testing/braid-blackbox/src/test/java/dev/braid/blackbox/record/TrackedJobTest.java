package dev.braid.blackbox.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.blackbox.history.Row;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TrackedJobTest {
  @Test
  void aRowNamesItsEvents() throws IOException {
    Row row = TrackedJob.decodeRow("k", aggregateEvents(0, 1, 61, 62, 2975));
    assertThat(row).isEqualTo(new Row(5, 5, 35, "0-2,61-63,2975-2976", 0));
  }

  @Test
  void aDoubledEventLeavesFewerBitsThanTheVersion() throws IOException {
    Row row = TrackedJob.decodeRow("k", aggregateEvents(0, 0, 2));
    assertThat(row.version()).isEqualTo(3);
    assertThat(row.parseIndexes().cardinality()).isEqualTo(2);
  }

  @Test
  void aCarryOutOfAColumnIsRefused() throws IOException {
    JsonNode row = aggregateEvents(61, 61);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TrackedJob.decodeRow("k", row))
        .withMessageContaining("twice");
  }

  @Test
  void theRowOfAnotherKeyIsRefused() throws IOException {
    JsonNode row = aggregateEvents(0);
    assertThatIllegalArgumentException().isThrownBy(() -> TrackedJob.decodeRow("other", row));
  }

  /** Computes the view's row. */
  private static JsonNode aggregateEvents(int... indexes) throws IOException {
    ObjectNode row = NodeClient.JSON.createObjectNode().put("k", "k");
    row.put("version", indexes.length).put("event_count", indexes.length);
    for (int index : indexes) {
      JsonNode event =
          NodeClient.JSON.readTree(
              TrackedJob.encodeEvent(new PlannedEvent("k", index, 7, true, 0, 0)));
      row.put("total", row.path("total").asLong() + event.path("amount").asLong());
      for (int word = 0; word < 48; word++) {
        row.put("w" + word, row.path("w" + word).asLong() + event.path("bw" + word).asLong());
      }
    }
    return row;
  }
}
