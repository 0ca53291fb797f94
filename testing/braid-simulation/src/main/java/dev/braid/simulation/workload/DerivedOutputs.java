package dev.braid.simulation.workload;

import static java.math.RoundingMode.HALF_UP;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One output for each aggregate besides COUNT and SUM. Their arguments are functions of an event's
 * index among those of its key, so the events that a row covers determine each value.
 */
final class DerivedOutputs {
  static final String DECLARATION =
      "CREATE FUNCTION index_list AS 'IndexList' USING JAR 'simulation.jar';\n";

  /** Prices and times repeat and do not rise with the index, so order and ties both matter. */
  private static final String SELECT_LIST =
      """
      , MIN(PRICE) AS lowest, MAX(PRICE) AS highest, AVG(PRICE) AS average,
      LATEST(PRICE, TIME) AS latest, LATEST('p' || #, TIME) AS latest_text,
      MIN('p' || #) FILTER (WHERE # % 3 = 1) AS lowest_text, MAX('p' || #) AS highest_text,
      APPROX_COUNT_DISTINCT(# / 2) AS pair_count, index_list(#) AS indexes""";

  private DerivedOutputs() {}

  static String formatSelectList(String indexColumn) {
    return SELECT_LIST
        .replace("PRICE", "(# * 37 % 101 - 50) * 0.01")
        .replace("TIME", "# * 7 % 23")
        .replace("#", indexColumn);
  }

  /** Returns the text of each output, by name, for a row that covers {@code events}. */
  static Map<String, String> computeOutputs(BitSet events) {
    List<Integer> indexes = events.stream().boxed().toList();
    List<BigDecimal> prices = indexes.stream().map(DerivedOutputs::getPrice).sorted().toList();
    int lastTime = indexes.stream().mapToInt(DerivedOutputs::getTime).max().orElseThrow();
    List<Integer> latest = indexes.stream().filter(index -> getTime(index) == lastTime).toList();
    BigDecimal total = prices.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    Map<String, String> outputs = new TreeMap<>();
    outputs.put("lowest", prices.get(0).toString());
    outputs.put("highest", prices.get(prices.size() - 1).toString());
    outputs.put("average", total.divide(BigDecimal.valueOf(prices.size()), 6, HALF_UP).toString());
    outputs.put(
        "latest",
        latest.stream()
            .map(DerivedOutputs::getPrice)
            .reduce(BigDecimal::max)
            .orElseThrow()
            .toString());
    outputs.put("latest_text", selectText(latest, Comparator.reverseOrder()));
    outputs.put(
        "lowest_text",
        selectText(
            indexes.stream().filter(index -> index % 3 == 1).toList(), Comparator.naturalOrder()));
    outputs.put("highest_text", selectText(indexes, Comparator.reverseOrder()));
    outputs.put(
        "pair_count", Long.toString(events.stream().map(index -> index / 2).distinct().count()));
    outputs.put(
        "indexes",
        indexes.stream()
            .map(index -> String.valueOf(IndexList.encodeIndex(index)))
            .collect(Collectors.joining()));
    return outputs;
  }

  private static String selectText(List<Integer> indexes, Comparator<String> order) {
    return indexes.stream().map(index -> "p" + index).min(order).orElse("null");
  }

  private static BigDecimal getPrice(int index) {
    return BigDecimal.valueOf(index * 37 % 101 - 50, 2);
  }

  private static int getTime(int index) {
    return index * 7 % 23;
  }
}
