package dev.braid.cli.run;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.DeltaConsumer;
import dev.braid.core.record.RecordEvaluator;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** One thread's part of a run. It combines deltas locally before it adds them to the totals. */
final class ChunkEvaluator {
  /** Bounds the memory that the threads spend on copies of the same rows. */
  private static final int MAX_LOCAL_ROW_COUNT = 1 << 18;

  /** A byte order mark as it reads in ISO 8859-1. */
  private static final String BYTE_ORDER_MARK = "\u00EF\u00BB\u00BF";

  private final RecordEvaluator evaluator;
  private final List<ViewRows> totals;
  private final ViewRows[] localRows;
  private final DeltaConsumer deltas;

  ChunkEvaluator(JobPlan plan, List<ViewRows> totals) {
    this.totals = totals;
    evaluator = new RecordEvaluator(plan);
    localRows = plan.views().stream().map(ViewRows::new).toArray(ViewRows[]::new);
    deltas =
        (view, key, offset, length, delta, blobs) ->
            localRows[view].mergeRow(key, offset, length, delta, 0, blobs);
  }

  /** Evaluates the lines in the first {@code length} bytes, which end in a line feed. */
  InputSummary evaluateChunk(byte[] bytes, int length) {
    // ISO 8859-1 keeps the positions of the bytes, and the JDK vectorizes a search in a String.
    String text = new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
    InputSummary summary = new InputSummary();
    for (int start = 0, end; start < length; start = end + 1) {
      end = text.indexOf('\n', start);
      String reason = evaluator.evaluateRecord(bytes, start, end - start, deltas);
      if (reason == null) {
        summary.addAcceptedLine();
      } else if (isBlank(text.substring(start, end))) {
        summary.addBlankLine();
      } else {
        summary.addRejectedLine(reason);
      }
    }
    flushRows(MAX_LOCAL_ROW_COUNT);
    return summary;
  }

  /** Moves to the totals the rows of each view that has more than {@code maxRowCount}. */
  void flushRows(int maxRowCount) {
    for (int view = 0; view < localRows.length; view++) {
      if (localRows[view].getRowCount() > maxRowCount) {
        totals.get(view).drainFrom(localRows[view]);
      }
    }
  }

  private static boolean isBlank(String line) {
    return line.replace(BYTE_ORDER_MARK, "").isBlank();
  }
}
