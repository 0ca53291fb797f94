package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.cli.Utf8Writer;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RowFormatter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/** Prints one JSON line for each row. All cores format, and the lines keep the rows' order. */
final class RowPrinter {
  private static final int SLICE_ROW_COUNT = 512;
  private static final int PENDING_SLICE_COUNT = 64;

  /** A pending slice is formatted only up to this size, and its rest when it is printed. */
  private static final int MAX_SLICE_BYTES = 192 << 10;

  private record FormattedSlice(ByteWriter lines, List<RowReference> remainingRows) {}

  private final ViewPlan view;
  private final PrintWriter output;
  private final byte[] prefix;

  RowPrinter(ViewPlan view, PrintWriter output) {
    this.view = view;
    this.output = output;
    prefix = ("{\"view\":\"" + view.name() + "\",").getBytes(StandardCharsets.UTF_8);
  }

  void printRows(List<RowReference> rows) {
    Deque<CompletableFuture<FormattedSlice>> pending = new ArrayDeque<>();
    int start = 0;
    while (start < rows.size() || !pending.isEmpty()) {
      if (start < rows.size() && pending.size() < PENDING_SLICE_COUNT) {
        List<RowReference> slice =
            rows.subList(start, Math.min(rows.size(), start + SLICE_ROW_COUNT));
        pending.add(startFormatting(slice));
        start += slice.size();
      } else {
        FormattedSlice slice = pending.remove().join();
        if (!slice.remainingRows().isEmpty()) {
          pending.addFirst(startFormatting(slice.remainingRows()));
        }
        Utf8Writer.writeEncodedText(output, slice.lines().getArray(), slice.lines().size());
      }
    }
  }

  private CompletableFuture<FormattedSlice> startFormatting(List<RowReference> rows) {
    return CompletableFuture.supplyAsync(() -> formatRows(rows), ForkJoinPool.commonPool());
  }

  private FormattedSlice formatRows(List<RowReference> rows) {
    RowFormatter formatter = new RowFormatter(view);
    ByteWriter lines = new ByteWriter();
    int rowCount = 0;
    while (rowCount < rows.size() && lines.size() < MAX_SLICE_BYTES) {
      RowReference reference = rows.get(rowCount++);
      lines.writeBytes(prefix, 0, prefix.length);
      reference.rows().writeFields(reference.row(), formatter, lines);
      lines.writeByte('}');
      lines.writeByte('\n');
    }
    return new FormattedSlice(lines, rows.subList(rowCount, rows.size()));
  }
}
