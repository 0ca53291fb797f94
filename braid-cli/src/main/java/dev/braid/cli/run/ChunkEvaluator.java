package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWords;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.DeltaConsumer;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RegistryPrefix;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** One thread's part of a run. It combines deltas locally before it adds them to the totals. */
final class ChunkEvaluator {
  /** Keeps the rows of all views near the size of a core's cache. */
  private static final long MAX_LOCAL_BYTES = 2 << 20;

  private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final RecordEvaluator evaluator;
  private final List<ViewTotals> totals;
  private final ViewRows[] localRows;
  private final DeltaConsumer deltas;

  ChunkEvaluator(JobPlan plan, List<ViewTotals> totals) {
    this.totals = totals;
    evaluator = new RecordEvaluator(plan, InputRules.V2);
    localRows = plan.views().stream().map(ViewRows::new).toArray(ViewRows[]::new);
    deltas =
        (view, key, offset, length, delta, blobs) ->
            localRows[view].mergeDelta(key, offset, length, delta, blobs);
  }

  /** Evaluates the lines in the first {@code length} bytes, which end in a line feed. */
  InputSummary evaluateChunk(byte[] bytes, int length) throws IOException {
    InputSummary summary = new InputSummary(localRows.length);
    for (int start = 0, end; start < length; start = end + 1) {
      // The schema id in a registry prefix may contain a line feed.
      end = findLineFeed(bytes, start + RegistryPrefix.measurePrefix(bytes, start, length));
      String reason = evaluator.evaluateRecord(bytes, start, end - start, deltas);
      if (reason == null) {
        summary.addAcceptedLine();
      } else if (isBlank(new String(bytes, start, end - start, StandardCharsets.UTF_8))) {
        summary.addBlankLine();
      } else {
        summary.addRejectedLine(reason, evaluator.getRejectingViews());
      }
      if (evaluator.isUnmatched()) {
        summary.markLastLineUnmatched();
      }
    }
    flushRows(MAX_LOCAL_BYTES / localRows.length);
    return summary;
  }

  /** Moves to the totals the rows of each view that take more than {@code maxBytes}. */
  void flushRows(long maxBytes) throws IOException {
    for (int view = 0; view < localRows.length; view++) {
      if (localRows[view].getSizeBytes() > maxBytes) {
        totals.get(view).drainFrom(localRows[view]);
      }
    }
  }

  /** Tests eight bytes at once: only a zero byte borrows into its highest bit first. */
  private static int findLineFeed(byte[] bytes, int start) {
    for (int position = start; ; position += Long.BYTES) {
      long word = ByteWords.readWord(bytes, position) ^ (ONE_IN_EACH_BYTE * '\n');
      long matches = (word - ONE_IN_EACH_BYTE) & ~word & (ONE_IN_EACH_BYTE << 7);
      if (matches != 0) {
        return position + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
  }

  private static boolean isBlank(String line) {
    return line.replace(BYTE_ORDER_MARK, "").isBlank();
  }
}
