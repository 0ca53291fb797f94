package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.cli.Utf8Writer;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.BestRows;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RowFormatter;
import dev.braid.core.record.WindowKey;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the first rows of a ranking for each window, and prints them best first. */
final class RankingPrinter {
  private final RankingPlan ranking;
  private final ViewPlan view;
  private final Map<Long, BestRows> rowsByWindow = new TreeMap<>();

  RankingPrinter(RankingPlan ranking, ViewPlan view) {
    this.ranking = ranking;
    this.view = view;
  }

  boolean ranksView(ViewPlan other) {
    return view.name().equals(other.name());
  }

  /** Each of the view's rows must be added once. */
  void addRows(List<RowReference> references) {
    for (RowReference reference : references) {
      byte[] key = reference.rows().copyKey(reference.row());
      long startMillis = view.window() == null ? 0 : WindowKey.parseStart(key, 0, key.length);
      rowsByWindow
          .computeIfAbsent(
              startMillis, unused -> new BestRows(view, ranking.order(), ranking.limit()))
          .addRow(key, reference.rows().readResult(reference.row()));
    }
  }

  void printRows(PrintWriter output) {
    RowFormatter formatter = new RowFormatter(view);
    byte[] prefix = ("{\"view\":\"" + ranking.name() + "\",").getBytes(StandardCharsets.UTF_8);
    for (BestRows rows : rowsByWindow.values()) {
      ByteWriter lines = new ByteWriter();
      Iterator<byte[]> keys = rows.listKeys().iterator();
      for (ReadResult row : rows.listRows()) {
        byte[] key = keys.next();
        lines.writeBytes(prefix, 0, prefix.length);
        formatter.writeFields(key, 0, key.length, row.row(), row.blobs(), lines);
        lines.writeByte('}');
        lines.writeByte('\n');
      }
      Utf8Writer.writeEncodedText(output, lines.getArray(), lines.size());
    }
  }
}
