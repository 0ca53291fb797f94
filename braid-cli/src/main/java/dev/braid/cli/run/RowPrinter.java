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

  private final ViewPlan view;
  private final PrintWriter output;
  private final byte[] prefix;

  RowPrinter(ViewPlan view, PrintWriter output) {
    this.view = view;
    this.output = output;
    prefix = ("{\"view\":\"" + view.name() + "\",").getBytes(StandardCharsets.UTF_8);
  }

  void printRows(List<RowReference> rows) {
    Deque<CompletableFuture<ByteWriter>> pending = new ArrayDeque<>();
    int start = 0;
    while (start < rows.size() || !pending.isEmpty()) {
      if (start < rows.size() && pending.size() < PENDING_SLICE_COUNT) {
        List<RowReference> slice =
            rows.subList(start, Math.min(rows.size(), start + SLICE_ROW_COUNT));
        pending.add(
            CompletableFuture.supplyAsync(() -> formatRows(slice), ForkJoinPool.commonPool()));
        start += slice.size();
      } else {
        ByteWriter lines = pending.remove().join();
        Utf8Writer.writeEncodedText(output, lines.getArray(), lines.size());
      }
    }
  }

  private ByteWriter formatRows(List<RowReference> rows) {
    RowFormatter formatter = new RowFormatter(view);
    ByteWriter lines = new ByteWriter();
    for (RowReference reference : rows) {
      lines.writeBytes(prefix, 0, prefix.length);
      reference.rows().writeFields(reference.row(), formatter, lines);
      lines.writeByte('}');
      lines.writeByte('\n');
    }
    return lines;
  }
}
