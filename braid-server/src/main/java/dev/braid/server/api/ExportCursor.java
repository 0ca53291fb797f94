package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.read.RowSelection;
import dev.braid.server.http.HttpException;
import dev.braid.state.RowPage;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The position of an export: an aggregate task, and a hash among its keys. No node keeps anything
 * else between two pages.
 *
 * @param viewId tells the view from all others, also from that of an earlier job with the same name
 * @param owner the position of the task among those that the request reads
 * @param rescaledCount the job's parallelism, or 0 if it has never been rescaled
 */
record ExportCursor(int viewId, int owner, long hash, int rescaledCount) {
  private static final String FORMAT_VERSION = "1";
  private static final Pattern FORMAT =
      Pattern.compile(FORMAT_VERSION + "([0-9a-f]{8})(0[0-9a-f]{7})([0-9a-f]{16})(0[0-9a-f]{7})?");

  /** Returns the view's start if {@code text} is null, or throws an {@link HttpException}. */
  static ExportCursor parseCursor(
      @Nullable String text,
      JobTopology job,
      int view,
      @Nullable RowSelection selection,
      int ownerCount) {
    Parallelism parallelism = job.parallelism();
    int viewId = computeViewId(job, parallelism, view, selection);
    int rescaledCount =
        parallelism.originalAggregateCount() == null ? 0 : parallelism.aggregateCount();
    if (text == null) {
      return new ExportCursor(viewId, 0, RowPage.START, rescaledCount);
    }
    Matcher fields = FORMAT.matcher(text);
    boolean isWellFormed = fields.matches();
    int statedCount =
        isWellFormed && fields.group(4) != null ? HexFormat.fromHexDigits(fields.group(4)) : 0;
    if (statedCount > parallelism.aggregateCount()
        && HexFormat.fromHexDigits(fields.group(1))
            == computeViewId(job, parallelism.withRescale(statedCount, null), view, selection)) {
      throw HttpException.ofUnavailable(
          "this worker has yet to learn of the rescale to the cursor's parallelism of "
              + statedCount);
    }
    if (!isWellFormed
        || HexFormat.fromHexDigits(fields.group(1)) != viewId
        || HexFormat.fromHexDigits(fields.group(2)) >= ownerCount) {
      throw HttpException.ofBadRequest(
          "cursor must be a next_cursor of this view and of this job's present state"
              + (selection == null ? "" : ", with the same prefix and window_start"));
    }
    return new ExportCursor(
        viewId,
        HexFormat.fromHexDigits(fields.group(2)),
        HexFormat.fromHexDigitsToLong(fields.group(3)),
        rescaledCount);
  }

  /** Returns the position after a page that ends at {@code endHash}. */
  ExportCursor advanceTo(long endHash) {
    return endHash == RowPage.END
        ? new ExportCursor(viewId, owner + 1, RowPage.START, rescaledCount)
        : new ExportCursor(viewId, owner, endHash, rescaledCount);
  }

  String formatCursor() {
    HexFormat hex = HexFormat.of();
    return FORMAT_VERSION
        + hex.toHexDigits(viewId)
        + hex.toHexDigits(owner)
        + hex.toHexDigits(hash)
        + (rescaledCount == 0 ? "" : hex.toHexDigits(rescaledCount));
  }

  private static int computeViewId(
      JobTopology job, Parallelism parallelism, int view, @Nullable RowSelection selection) {
    return (job.uniqueName() + "/" + view + describeSelection(parallelism, selection)).hashCode();
  }

  private static String describeSelection(
      Parallelism parallelism, @Nullable RowSelection selection) {
    return selection == null
        ? (parallelism.originalAggregateCount() == null ? "" : "/" + parallelism.aggregateCount())
        : "/%d/%s/%s"
            .formatted(
                parallelism.aggregateCount(),
                HexFormat.of().formatHex(selection.prefix()),
                selection.windowStartMillis());
  }
}
