package dev.braid.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import dev.braid.state.table.KeyHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Reads a task's pages in a loop, across its epochs, and compares each with the reference map. */
final class TestScan {
  private final int maxRowCount;

  /** Null for unfiltered pages. */
  private final IntPredicate upperHashFilter;

  private long fromHash = RowPage.START;
  private TestTask readTask;
  private PageRead read;

  TestScan(int maxRowCount) {
    this(maxRowCount, null);
  }

  TestScan(int maxRowCount, IntPredicate upperHashFilter) {
    this.upperHashFilter = upperHashFilter;
    this.maxRowCount = maxRowCount;
  }

  /** Polls one page, and returns whether it has completed a pass. */
  boolean pollPage(TestTask task) {
    if (read == null || !task.equals(readTask)) {
      readTask = task;
      read =
          upperHashFilter == null
              ? task.store.getLazyTable().readPage(fromHash, maxRowCount)
              : task.store.getLazyTable().readFilteredPage(fromHash, maxRowCount, upperHashFilter);
    }
    RowPage page = read.pollPage();
    if (page == null) {
      return false;
    }
    Map<String, String> values =
        page.rows().stream()
            .collect(
                Collectors.toMap(
                    row -> new String(row.key(), UTF_8), row -> Arrays.toString(row.words())));
    assertThat(values).hasSizeLessThanOrEqualTo(maxRowCount);
    assertThat(page.endHash()).isGreaterThan(fromHash);
    assertThat(selectRows(task.reference.residentRows(), page).keySet())
        .allMatch(values::containsKey);
    values.values().removeIf(Arrays.toString(new long[TestTask.WIDTH])::equals);
    assertThat(values).isEqualTo(selectRows(task.reference.lazyRows(), page));
    read = null;
    fromHash = page.endHash() == RowPage.END ? RowPage.START : page.endHash();
    return fromHash == RowPage.START;
  }

  private Map<String, String> selectRows(Map<Integer, long[]> rows, RowPage page) {
    Map<String, String> selected = new HashMap<>();
    rows.forEach(
        (number, value) -> {
          byte[] key = TestTask.encodeKey(number);
          long hash = KeyHash.hashKey(key, 0, key.length);
          if (hash >= fromHash
              && hash < page.endHash()
              && (upperHashFilter == null || upperHashFilter.test((int) (hash >> Integer.SIZE)))) {
            selected.put(new String(key, UTF_8), Arrays.toString(value));
          }
        });
    return selected;
  }
}
