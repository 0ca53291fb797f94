package dev.braid.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagedRowTableTest {
  private final PagedRowTable table = new PagedRowTable(1);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void matchesAMapThroughGrowthAndShrinkage() {
    Map<String, Integer> expectedRows = new HashMap<>();
    for (double insertProbability : new double[] {0.9, 0.02, 0.7}) {
      for (int operation = 0; operation < 200_000; operation++) {
        int number = random.nextInt(60_000);
        String key = number + "-".repeat(number % 3 == 0 ? number % 140 : number % 14);
        int row = findRow(key);
        assertThat(row).isEqualTo(expectedRows.getOrDefault(key, PagedRowTable.NO_ROW));
        boolean isInsert = random.nextDouble() < insertProbability;
        if (row == PagedRowTable.NO_ROW && isInsert) {
          row = insertRow(key);
          assertThat(table.getPage(row)[table.getValueOffset(row)]++).isZero();
          expectedRows.put(key, row);
        } else if (row != PagedRowTable.NO_ROW && isInsert) {
          expectedRows.put(key, table.compactRow(row));
        } else if (row != PagedRowTable.NO_ROW) {
          table.removeRow(row);
          expectedRows.remove(key);
        }
      }
      assertThat(table.getRowCount()).isEqualTo(expectedRows.size());
      expectedRows.forEach((key, row) -> assertThat(copyKey(row)).isEqualTo(key));
    }
  }

  @Test
  void distinguishesKeysOfEveryLengthWithOneHash() {
    for (int length = 0; length < 130; length++) {
      byte[] key = new byte[length];
      assertThat(table.findRow(7, key, 0, length)).isEqualTo(PagedRowTable.NO_ROW);
      int row = table.insertRow(7, key, 0, length);
      byte[] padded = new byte[length + 20];
      Arrays.fill(padded, (byte) -1);
      Arrays.fill(padded, 3, 3 + length, (byte) 0);
      assertThat(table.findRow(7, padded, 3, length)).isEqualTo(row);
      for (int index = 0; index < length; index++) {
        key[index] = 1;
        assertThat(table.findRow(7, key, 0, length)).isEqualTo(PagedRowTable.NO_ROW);
        key[index] = 0;
      }
    }
  }

  @Test
  void keysOfTheFirstKeysLengthNeedNoPoolAndEarlierRowsKeepTheirContent() {
    List<String> keys = new ArrayList<>(List.of("", "short", "x".repeat(41), "y".repeat(500)));
    IntStream.range(0, 2_000).forEach(number -> keys.add("%036d".formatted(number)));
    for (String key : keys) {
      int row = insertRow(key);
      table.setFlags(row, row);
      table.getPage(row)[table.getValueOffset(row)] = -row;
    }

    assertThat(table.getInlineKeyBytes()).isEqualTo(40);
    // A row has 7 words, and at most 32 bytes in the index.
    assertThat(table.getMemoryBytes()).isLessThan(keys.size() * (7L * Long.BYTES + 32));
    for (int row = 0; row < keys.size(); row++) {
      assertThat(findRow(keys.get(row))).isEqualTo(row);
      assertThat(copyKey(row)).isEqualTo(keys.get(row));
      assertThat(table.getFlags(row)).isEqualTo(row);
      assertThat(table.getPage(row)[table.getValueOffset(row)]).isEqualTo(-row);
    }
  }

  @Test
  void compactingTheRemainingRowsReleasesTheirPages() {
    IntStream.range(0, 50_000).forEach(number -> insertRow("k" + number));
    IntStream.range(0, 50_000).filter(row -> row % 100 != 0).forEach(table::removeRow);
    assertThat(table.isSparse()).isTrue();

    IntStream.range(0, 500).forEach(index -> table.compactRow(100 * index));

    assertThat(table.isSparse()).isFalse();
    assertThat(copyKey(findRow("k49900"))).isEqualTo("k49900");
  }

  @Test
  void compactingTheRemainingRowsReleasesThePagesOfTheirLongKeys() {
    String padding = "x".repeat(5_000);
    IntStream.range(0, 1_000).forEach(number -> insertRow(number + padding));
    IntStream.range(0, 1_000).filter(row -> row % 10 != 0).forEach(table::removeRow);
    assertThat(table.isSparse()).isTrue();

    IntStream.range(0, 100).forEach(index -> table.compactRow(10 * index));

    assertThat(table.isSparse()).isFalse();
    assertThat(copyKey(findRow(990 + padding))).isEqualTo(990 + padding);
  }

  private int findRow(String key) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return table.findRow(KeyHash.hashKey(bytes, 0, bytes.length), bytes, 0, bytes.length);
  }

  private int insertRow(String key) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return table.insertRow(KeyHash.hashKey(bytes, 0, bytes.length), bytes, 0, bytes.length);
  }

  private String copyKey(int row) {
    ByteWriter key = new ByteWriter();
    table.copyKey(row, key);
    return new String(key.toByteArray(), StandardCharsets.UTF_8);
  }
}
