package dev.braid.cli.pollenfeed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.IdentifierFormat;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ViewVerifierTest {
  private static final Row EXACT_ROW = new Row(1, 0, 2, 300, 3);

  private final Violations violations = new Violations();
  private final ExpectedRows expectedRows = new ExpectedRows(10, IdentifierFormat.PREFIXED);
  private final ViewVerifier verifier =
      new ViewVerifier(JobInstance.DEFAULT, View.SELLERS, expectedRows, violations);

  @BeforeEach
  void countEvents() {
    List<Event> events =
        List.of(
            new Event(0, 0, EventType.CLICK, 4, 80, 0, 999),
            new Event(1, 0, EventType.PAYMENT, 4, 81, 0, 500),
            new Event(2, 0, EventType.PAYMENT, 4, 81, 0, -200));
    expectedRows.countEvents(index -> events.get((int) index), events.size());
  }

  @Test
  void risingVersionsThatEndInTheCountedRowAreExact() {
    verifier.acceptTopicRow(4, new Row(1, 0, 0, 0, 1));
    verifier.acceptTopicRow(4, EXACT_ROW);

    assertThat(verifier.compareTopicRows()).isEqualTo(1);
    assertThat(verifier.getTopicVersionSum()).isEqualTo(3);
    assertThat(violations.getCount()).isZero();
  }

  @Test
  void aRepeatedAndAFallingVersionAreViolations() {
    verifier.acceptTopicRow(4, EXACT_ROW);
    verifier.acceptTopicRow(4, EXACT_ROW);
    verifier.acceptTopicRow(4, new Row(1, 0, 0, 0, 1));

    assertThat(violations.listExamples())
        .containsExactly(
            "seller-counters has version 3 after version 3 for s-4",
            "seller-counters has version 1 after version 3 for s-4");
  }

  @Test
  void aTombstoneIsAViolation() throws IOException {
    verifier.acceptTopicRow(4, EXACT_ROW);
    verifier.acceptTopicRow(4, Row.parseRow(null));

    assertThat(violations.listExamples())
        .containsExactly("seller-counters has version 0 after version 3 for s-4");
  }

  @Test
  void aMissingRowAndRowsOfKeysWithoutEventsAreViolations() {
    verifier.acceptTopicRow(5, EXACT_ROW);
    verifier.acceptTopicRow(verifier.parseKey("s-x"), EXACT_ROW);

    verifier.compareTopicRows();

    assertThat(violations.getCount()).isEqualTo(3);
  }

  @Test
  void aRowThatLacksAZeroCounterIsAViolation() throws IOException {
    String json =
        "{\"seller_id\":\"s-4\",\"clicks\":1,\"payments\":2,\"revenue_cents\":300,\"version\":3}";
    verifier.acceptTopicRow(4, Row.parseRow(json.getBytes(UTF_8)));

    verifier.compareTopicRows();

    assertThat(violations.getCount()).isEqualTo(1);
  }
}
