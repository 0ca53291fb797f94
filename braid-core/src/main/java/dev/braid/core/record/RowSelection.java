package dev.braid.core.record;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The rows of a group that pass a chain of filters. Chains with a common prefix share it. */
final class RowSelection {
  /** The first {@link #count} are valid, and ascend. */
  final int[] rows = IntStream.range(0, ColumnarEvaluator.CAPACITY).toArray();

  int count;
  private final Map<RowFilter, RowSelection> subsets = new LinkedHashMap<>(0);

  /** The root and all its direct and indirect subsets. */
  private final List<RowSelection> tree;

  RowSelection() {
    this(new ArrayList<>());
  }

  private RowSelection(List<RowSelection> tree) {
    this.tree = tree;
    tree.add(this);
  }

  /** Returns the subset that also passes {@code filter}. */
  RowSelection addFilter(RowFilter filter) {
    return subsets.computeIfAbsent(filter, unused -> new RowSelection(tree));
  }

  /** Derives all direct and indirect subsets from this selection. */
  void updateSubsets(byte[] bytes) {
    for (Map.Entry<RowFilter, RowSelection> entry : subsets.entrySet()) {
      RowSelection subset = entry.getValue();
      subset.count = entry.getKey().selectRows(bytes, rows, count, subset.rows);
      subset.updateSubsets(bytes);
    }
  }

  /** Returns the number of selections in the whole tree. */
  int countSelections() {
    return tree.size();
  }
}
