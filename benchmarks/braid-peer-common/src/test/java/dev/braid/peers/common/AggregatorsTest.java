package dev.braid.peers.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AggregatorsTest {
  private static final String EVENT =
      "{\"type\":\"%s\",\"seller_id\":\"%s\",\"item_id\":\"%s\",\"amount_cents\":%d}";

  private final Map<String, String> lastValues = new HashMap<>();

  @Test
  void nestedFieldsAndEscapedQuotesAreSkippedInAnyOrder() {
    aggregateEvents(
        KeyFormat.PREFIXED,
        List.of(
            """
            {"list":[{"item_id":"SKU-9","type":"cart"},[1]],"amount_cents":-250,"member":true,\
            "comment":"a \\"b\\" }, \\\\","item_id":"SKU-41","seller_id":"s-2","type":"payment"}\
            """,
            EVENT.formatted("click", "s-2", "SKU-40", 7)));

    assertThat(lastValues)
        .containsOnlyKeys("s-2", "SKU-40", "SKU-41")
        .containsEntry(
            "s-2",
            """
            {"seller_id":"s-2","clicks":1,"carts":0,"payments":1,"revenue_cents":-250,"version":2}\
            """);
  }

  @Test
  void uuidsThatDifferOnlyInTheirSecondHalfAreDifferentKeys() {
    String seller = "00000000-0000-0000-0000-000000000000";
    String firstItem = "f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f";
    String secondItem = "f0e1d2c3-b4a5-9687-f869-5a4b3c2d1e0f";

    aggregateEvents(
        KeyFormat.UUID,
        List.of(
            EVENT.formatted("cart", seller, firstItem, 1),
            EVENT.formatted("cart", seller, secondItem, 1)));

    assertThat(lastValues).containsOnlyKeys(seller, firstItem, secondItem);
    assertThat(lastValues.get(seller)).contains("\"carts\":2");
  }

  @Test
  void countersAddUpAcrossFlushesOfFullTables() {
    aggregateEvents(
        KeyFormat.PREFIXED,
        IntStream.range(0, 9_000)
            .mapToObj(index -> EVENT.formatted("payment", "s-1", "SKU-" + index % 3_000, 100))
            .toList());

    assertThat(lastValues.remove("s-1")).endsWith("\"revenue_cents\":900000,\"version\":9000}");
    assertThat(lastValues.values())
        .hasSize(3_000)
        .allMatch(value -> value.endsWith("\"revenue_cents\":300,\"version\":3}"));
  }

  private void aggregateEvents(KeyFormat keyFormat, List<String> events) {
    JobSettings settings =
        new JobSettings("job", "", "", "sellers", "items", keyFormat, 1, 1_000, 2_000, Map.of());
    FinalAggregator owner =
        new FinalAggregator(
            settings,
            0,
            new MapStore(),
            result ->
                lastValues.put(new String(result.key(), UTF_8), new String(result.value(), UTF_8)));
    PartialAggregator source =
        new PartialAggregator(
            settings,
            new PartialAggregator.Shuffle() {
              @Override
              public int selectTask(long key) {
                return 0;
              }

              @Override
              public void sendBatch(long firstKey, byte[] batch) {
                owner.addBatch(batch);
              }
            });
    events.forEach(event -> source.addEvent(event.getBytes(UTF_8)));
    source.flushRows();
    owner.flushRows();
  }

  private static final class MapStore implements FinalAggregator.CounterStore {
    private final Map<List<?>, byte[]> countersByKey = new HashMap<>();
    private List<?> selectedKey;

    @Override
    public byte[] readCounters(CounterView view, CounterRow row) {
      selectedKey = List.of(view, row.key, row.keySuffix);
      return countersByKey.get(selectedKey);
    }

    @Override
    public void writeCounters(byte[] counters) {
      countersByKey.put(selectedKey, counters);
    }

    @Override
    public LongUnaryOperator getSortKeys() {
      return key -> key & 0xffff;
    }
  }
}
