package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** Set the system property {@code braid.fuzz.records} for a longer run. */
class JsonScannerFuzzTest {
  private static final int RECORD_COUNT = Integer.getInteger("braid.fuzz.records", 100_000);
  private static final List<String> DECLARED_NAMES =
      List.of("a", "ab", "eight_ch", "seller_id", "größe", "long_name_x_long_name", "q\"");
  private static final String[] NAMES =
      ("a ab eight_ch seller_id größe long_name_x_long_name q\\\" \\u0061 seller\\u005Fid A a\\u0000"
              + " long_name_y_long_name eight_c eight_ch_ seller_ie other")
          .split(" ", -1);
  private static final String[] STRING_PARTS =
      ("x,seller-42,abcdefgh, ,é,中,😀,\177,\uFFFF,\\n,\\\",\\\\,\\/,\\b\\f\\r\\t,\\u0000,\\u00e9,"
              + "\\u4E2D,\\ud83d\\ude00,\\uDBFF\\uDFFF,},]")
          .split(",", -1);
  private static final String[] SCALARS =
      "0 -0 7 -12 1799238000123 123456789012345678901234 1.5 -0.0 1e3 2E-7 0e+0 true false null"
          .split(" ", -1);
  private static final String[] WHITESPACE = {"", "", "", "", " ", "\t", "\r\n"};

  /** Bytes, written as ISO 8859-1, at the boundaries of the grammar and of UTF-8. */
  private static final String[] INSERTIONS =
      ("{ } [ ] \" \\ , : - + . e 0 00 t null \\u \\ud800 \\udc00 \0 \037 \f \177 \200 \277 \377"
              + " \300\200 \301\277 \302\200 \340\237\277 \340\240\200 \355\237\277 \355\240\200"
              + " \360\217\277\277 \360\220\200\200 \364\217\277\277 \364\220\200\200"
              + " \365\200\200\200 \357\273\277 /**/ ' NaN")
          .split(" ", -1);

  private final Random random = new Random(1);

  @Test
  void scannerAgreesWithJacksonOnFieldsAndRejectionsWhateverSurroundsTheRecord() {
    Field[] actual = createFields();
    Field[] expected = createFields();
    JsonScanner scanner = new JsonScanner(new FieldIndex(List.of(actual), 0, false));
    JacksonScanner reference = new JacksonScanner(expected);
    int acceptedCount = 0;
    String original = "";
    for (int index = 0; index < RECORD_COUNT; index++) {
      // Mutations of one record follow each other, so that the scanner learns to predict its names.
      if (random.nextInt(index % 1000 < 500 ? 1 : 32) == 0) {
        original = new String(generateObject(0).getBytes(UTF_8), ISO_8859_1);
      }
      String record = mutateRecord(original);
      String prefix = pickOne(INSERTIONS);
      String suffix = random.nextBoolean() ? "" : pickOne(INSERTIONS) + "\"}" + "padding".repeat(3);
      byte[] bytes = (prefix + record + suffix).getBytes(ISO_8859_1);

      int start = prefix.length();
      boolean isAccepted = scanner.scanRecord(bytes, start, start, start + record.length()) == null;
      boolean isValid = reference.scanRecord(bytes, prefix.length(), record.length()) == null;

      assertThat(drainFields(actual, isAccepted))
          .as(() -> HexFormat.of().formatHex(record.getBytes(ISO_8859_1)))
          .isEqualTo(drainFields(expected, isValid));
      acceptedCount += isAccepted ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(RECORD_COUNT / 4, 3 * (RECORD_COUNT / 4));
  }

  private static Field[] createFields() {
    return DECLARED_NAMES.stream()
        .map(name -> new Field(new SourceColumn(name, ColumnType.VARCHAR, true)))
        .toArray(Field[]::new);
  }

  /** Describes the fields of an accepted record, and resets them for the next. */
  private static String drainFields(Field[] fields, boolean isAccepted) {
    List<String> descriptions = new ArrayList<>();
    for (Field field : fields) {
      Value value = field.value;
      if (isAccepted) {
        descriptions.add(
            switch (field.getJsonType()) {
              case STRING, INTEGER ->
                  field.getJsonType()
                      + new String(value.bytes, value.offset, value.length, ISO_8859_1);
              case BOOLEAN -> Boolean.toString(value.isTrue());
              default -> field.getJsonType().name();
            });
      }
      field.markMissing();
    }
    return isAccepted ? descriptions.toString() : "rejected";
  }

  private String mutateRecord(String record) {
    StringBuilder mutated = new StringBuilder(record);
    for (int count = random.nextInt(3); count > 0 && mutated.length() > 1; count--) {
      int position = random.nextInt(mutated.length());
      switch (random.nextInt(5)) {
        case 0 -> mutated.deleteCharAt(position);
        case 1 -> mutated.setLength(position + 1);
        case 2 -> mutated.setCharAt(position, (char) random.nextInt(256));
        default -> mutated.insert(position + random.nextInt(2), pickOne(INSERTIONS));
      }
    }
    return mutated.toString();
  }

  private String generateObject(int depth) {
    StringJoiner object = new StringJoiner(",", "{", pickOne(WHITESPACE) + "}");
    for (int count = random.nextInt(5); count > 0; count--) {
      object.add(padToken('"' + pickOne(NAMES) + '"') + ":" + generateValue(depth));
    }
    return padToken(object.toString());
  }

  private String generateValue(int depth) {
    int choice = random.nextInt(depth < 3 ? 8 : 6);
    if (choice == 7) {
      return generateObject(depth + 1);
    }
    if (choice < 3) {
      return padToken(pickOne(SCALARS));
    }
    boolean isArray = choice == 6;
    StringJoiner parts =
        isArray ? new StringJoiner(",", "[", "]") : new StringJoiner("", "\"", "\"");
    for (int count = random.nextInt(4); count > 0; count--) {
      parts.add(isArray ? generateValue(depth + 1) : pickOne(STRING_PARTS));
    }
    return padToken(parts.toString());
  }

  private String padToken(String token) {
    return pickOne(WHITESPACE) + token + pickOne(WHITESPACE);
  }

  private String pickOne(String[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
