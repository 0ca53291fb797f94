package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.cli.Utf8Writer;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RankedKey;
import dev.braid.core.record.RowFormatter;
import dev.braid.core.record.RowScorer;
import dev.braid.core.record.WindowKey;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Collects the first rows of a ranking for each window, and prints them best first. */
final class RankingPrinter implements Closeable {
  /** The tree node, the ranked key with its score, and the headers of two arrays. */
  private static final int ROW_OVERHEAD_BYTES = 200;

  private static final int OUTPUT_BATCH_BYTES = 64 << 10;

  private final RankingPlan ranking;
  private final ViewPlan view;
  private final long limitBytes;
  private final RowScorer scorer;
  private final RowFormatter formatter;
  private final byte[] linePrefix;
  private final ByteWriter lineBuffer = new ByteWriter();
  private final RankedLineFiles spills;
  private final Map<Long, NavigableMap<RankedKey, byte[]>> linesByWindow = new TreeMap<>();
  private long sizeBytes;

  /** Rows beyond {@code limitBytes} go to temporary files. */
  RankingPrinter(RankingPlan ranking, ViewPlan view, long limitBytes) {
    this.ranking = ranking;
    this.view = view;
    this.limitBytes = limitBytes;
    scorer = new RowScorer(view, ranking.order());
    formatter = new RowFormatter(view);
    linePrefix = ("{\"view\":\"" + ranking.name() + "\",").getBytes(StandardCharsets.UTF_8);
    spills = new RankedLineFiles(ranking.limit());
  }

  boolean ranksView(ViewPlan other) {
    return view.name().equals(other.name());
  }

  /** Each of the view's rows must be added once. */
  void addRows(List<RowReference> references) {
    for (RowReference reference : references) {
      addRow(
          reference.rows().copyKey(reference.row()), reference.rows().readResult(reference.row()));
      if (sizeBytes > limitBytes) {
        spillLines();
      }
    }
  }

  void printRows(PrintWriter output) throws IOException {
    lineBuffer.clear();
    spills.mergeLines(
        iterateLines(),
        line -> {
          lineBuffer.writeBytes(line.json(), 0, line.json().length);
          if (lineBuffer.size() >= OUTPUT_BATCH_BYTES) {
            flushLines(output);
          }
        });
    flushLines(output);
  }

  @Override
  public void close() throws IOException {
    spills.close();
  }

  private void addRow(byte[] key, ReadResult row) {
    long startMillis = view.window() == null ? 0 : WindowKey.parseStart(key, 0, key.length);
    NavigableMap<RankedKey, byte[]> lines =
        linesByWindow.computeIfAbsent(startMillis, unused -> new TreeMap<>());
    RankedKey rankedKey = scorer.scoreRow(key, row.row(), row.blobs());
    if (lines.size() == ranking.limit()) {
      if (rankedKey.compareTo(lines.lastKey()) > 0) {
        return;
      }
      Map.Entry<RankedKey, byte[]> worst = lines.pollLastEntry();
      sizeBytes -= ROW_OVERHEAD_BYTES + worst.getKey().key().length + worst.getValue().length;
    }
    lineBuffer.clear();
    lineBuffer.writeBytes(linePrefix, 0, linePrefix.length);
    formatter.writeFields(key, 0, key.length, row.row(), row.blobs(), lineBuffer);
    lineBuffer.writeByte('}');
    lineBuffer.writeByte('\n');
    lines.put(rankedKey, lineBuffer.toByteArray());
    sizeBytes += ROW_OVERHEAD_BYTES + key.length + lineBuffer.size();
  }

  private void flushLines(PrintWriter output) {
    Utf8Writer.writeEncodedText(output, lineBuffer.getArray(), lineBuffer.size());
    lineBuffer.clear();
  }

  private void spillLines() {
    try {
      spills.writeFile(iterateLines());
    } catch (IOException e) {
      throw new UncheckedIOException(SpillFiles.createSpillFailure(ranking.name(), e));
    }
    linesByWindow.clear();
    sizeBytes = 0;
  }

  private Iterator<RankedLineFiles.Line> iterateLines() {
    return linesByWindow.entrySet().stream()
        .flatMap(
            window ->
                window.getValue().entrySet().stream()
                    .map(
                        line ->
                            new RankedLineFiles.Line(
                                window.getKey(), line.getKey(), line.getValue())))
        .iterator();
  }
}
