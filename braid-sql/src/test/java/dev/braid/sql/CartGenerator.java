package dev.braid.sql;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates records with nested arrays, in which every value can be null. */
final class CartGenerator {
  static final String COLUMNS =
      "k TEXT, n INT, tags TEXT[], lines ARRAY<ROW<item TEXT, qty INT, price DECIMAL(8, 2), parts ARRAY<TEXT>>>";
  static final String POSTGRES_TYPES =
      """
      CREATE TYPE cart_line AS (item TEXT, qty INT, price DECIMAL(8, 2), parts TEXT[]);
      CREATE TYPE cart AS (k TEXT, n INT, tags TEXT[], lines cart_line[])""";

  private final Random random;

  CartGenerator(Random random) {
    this.random = random;
  }

  List<String> generateCarts(int count) {
    return Stream.generate(
            () ->
                "{\"k\":%s,\"lines\":%s,\"n\":%s,\"tags\":%s}"
                    .formatted(
                        generateText(),
                        generateArray(this::generateLine),
                        generateNumber(),
                        generateArray(this::generateText)))
        .limit(count)
        .toList();
  }

  private String generateLine() {
    List<String> members =
        new ArrayList<>(
            List.of(
                "\"item\": " + generateText(),
                "\"qty\":" + generateNumber(),
                "\"price\":" + BigDecimal.valueOf(random.nextInt(9999), 2),
                "\"parts\":" + generateArray(this::generateText),
                "\"undeclared\":[{}]"));
    Collections.shuffle(members, random);
    return maybeReplaceByNull(
        "{" + String.join(",", members.subList(random.nextInt(2), members.size())) + "}");
  }

  private String generateArray(Supplier<String> elements) {
    return maybeReplaceByNull(
        Stream.generate(elements).limit(random.nextInt(5)).toList().toString());
  }

  private String generateText() {
    List<String> texts = List.of("", "a", "b", "\\\"],", "\\u00e9}", "😀");
    return maybeReplaceByNull('"' + texts.get(random.nextInt(texts.size())) + '"');
  }

  private String generateNumber() {
    return maybeReplaceByNull(Integer.toString(random.nextInt(-1, 5)));
  }

  private String maybeReplaceByNull(String json) {
    return random.nextInt(8) == 0 ? "null" : json;
  }
}
