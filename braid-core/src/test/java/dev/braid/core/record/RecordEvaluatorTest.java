package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.SamplePlans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordEvaluatorTest {
  private final RecordEvaluator evaluator =
      new RecordEvaluator(SamplePlans.createMainJob(), InputRules.V1);
  private final List<String> deltas = new ArrayList<>();

  @Test
  void eachViewGetsOneDeltaWithNothingLeftFromThePreviousRecord() {
    evaluateEvent("payment", "i", ",\"amount_cents\":-1999");
    evaluateEvent("payment", "", "");
    evaluateEvent("click", "i", ",\"amount_cents\":5");

    assertThat(deltas)
        .containsExactly(
            "0 42 [1, 0, 0, 1, -1999, 0]",
            "1 i [1, 0, 0, 1, -1999, 0]",
            "0 42 [1, 0, 0, 1, 0, 0]",
            "1  [1, 0, 0, 1, 0, 0]",
            "0 42 [1, 1, 0, 0, 0, 0]",
            "1 i [1, 1, 0, 0, 0, 0]");
  }

  @Test
  void oversizedKeyOfALaterViewRejectsTheRecordForAllViews() {
    assertThat(evaluateEvent("cart", "x".repeat(16_385), ""))
        .isEqualTo("the key (item_id) of view items exceeds the limit of 16384 bytes");
    assertThat(deltas).isEmpty();
    assertThat(evaluateEvent("cart", "x".repeat(16_384), "")).isNull();
    assertThat(deltas).hasSize(2);
  }

  private String evaluateEvent(String type, String item, String otherFields) {
    byte[] bytes =
        "{\"type\":\"%s\",\"seller_id\":42,\"item_id\":\"%s\"%s}"
            .formatted(type, item, otherFields)
            .getBytes(UTF_8);
    return evaluator.evaluateRecord(
        bytes,
        0,
        bytes.length,
        (view, key, offset, length, delta, blobs) ->
            deltas.add(
                view
                    + " "
                    + new String(key, offset, length, UTF_8)
                    + " "
                    + Arrays.toString(delta)));
  }
}
