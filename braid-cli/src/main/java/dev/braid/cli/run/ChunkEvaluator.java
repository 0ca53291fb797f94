package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWords;
import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.DeltaConsumer;
import dev.braid.core.record.EpochUnitCheck;
import dev.braid.core.record.PaneTable;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RegistryPrefix;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thread's part of a run. It combines deltas locally before it adds them to the totals. */
final class ChunkEvaluator implements DeltaConsumer {
  /** Keeps the rows of all views near the size of a core's cache. */
  private static final long MAX_LOCAL_BYTES = 2 << 20;

  private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final RecordEvaluator evaluator;
  private final List<ViewTotals> totals;
  private final ViewRows[] localRows;
  private final long maxViewBytes;

  /** Null for the views that have no hopping windows. */
  private final @Nullable PaneTable[] panes;

  private final List<ViewPlan> views;

  ChunkEvaluator(JobPlan plan, List<ViewTotals> totals) {
    this.totals = totals;
    evaluator = new RecordEvaluator(plan, InputRules.V2);
    localRows = plan.views().stream().map(ViewRows::new).toArray(ViewRows[]::new);
    maxViewBytes = MAX_LOCAL_BYTES / localRows.length;
    views = plan.views();
    panes = new PaneTable[localRows.length];
    Arrays.setAll(panes, this::createPanes);
  }

  @Override
  public boolean usesPanes(int view) {
    return panes[view] != null;
  }

  @Override
  public void acceptDelta(
      int view, byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    PaneTable table = panes[view];
    if (table == null) {
      mergeDelta(view, key, offset, length, delta, blobs);
      return;
    }
    table.addDelta(key, offset, length, delta, blobs);
    if (table.getMemoryBytes() > maxViewBytes) {
      drainPanes(view);
    }
  }

  /** Evaluates the lines in the first {@code length} bytes, which end in a line feed. */
  InputSummary evaluateChunk(byte[] bytes, int length) {
    InputSummary summary = new InputSummary(localRows.length);
    for (int start = 0, end; start < length; start = end + 1) {
      // The schema id in a registry prefix may contain a line feed.
      end = findLineFeed(bytes, start + RegistryPrefix.measurePrefix(bytes, start, length));
      String reason = evaluator.evaluateRecord(bytes, start, end - start, this);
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

    return summary;
  }

  InputSummary evaluateAvroBlock(AvroRecordReader records) throws IOException {
    InputSummary summary = new InputSummary(localRows.length);
    evaluator.setSchemas(WriterSchemas.NONE.withSchema(0, records.getSchema()));
    while (records.advanceRecord()) {
      String reason =
          evaluator.evaluateRecord(
              records.getBytes(), records.getStart(), records.getLength(), this);
      if (reason == null) {
        summary.addAcceptedLine();
      } else {
        summary.addRejectedLine(reason, evaluator.getRejectingViews());
      }
      if (evaluator.isUnmatched()) {
        summary.markLastLineUnmatched();
      }
    }
    return summary;
  }

  void collectEpochCounts(EpochUnitCheck check) {
    evaluator.collectEpochCounts("the job", check);
  }

  /** Moves all panes and local rows to the totals. */
  void flushRows() {
    for (int view = 0; view < localRows.length; view++) {
      drainPanes(view);
      drainRows(view);
    }
  }

  private @Nullable PaneTable createPanes(int view) {
    WindowPlan window = views.get(view).window();
    return window == null || window.countWindowsPerEvent() == 1
        ? null
        : new PaneTable(views.get(view).layout(), window);
  }

  private void drainPanes(int view) {
    PaneTable table = panes[view];
    if (table != null) {
      table.drainWindows(view, this::mergeDelta);
      panes[view] = createPanes(view);
    }
  }

  private void mergeDelta(
      int view, byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    localRows[view].mergeDelta(key, offset, length, delta, blobs);
    if (localRows[view].getSizeBytes() > maxViewBytes) {
      drainRows(view);
    }
  }

  private void drainRows(int view) {
    try {
      totals.get(view).drainFrom(localRows[view]);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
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
