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
 */
record ExportCursor(int viewId, int owner, long hash) {
  private static final String FORMAT_VERSION = "1";
  private static final Pattern FORMAT =
      Pattern.compile(FORMAT_VERSION + "([0-9a-f]{8})(0[0-9a-f]{7})([0-9a-f]{16})");

  /** Returns the view's start if {@code text} is null, or throws an {@link HttpException}. */
  static ExportCursor parseCursor(
      @Nullable String text,
      JobTopology job,
      int view,
      @Nullable RowSelection selection,
      int ownerCount) {
    int viewId = (job.uniqueName() + "/" + view + describeSelection(job, selection)).hashCode();
    if (text == null) {
      return new ExportCursor(viewId, 0, RowPage.START);
    }
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()
        || HexFormat.fromHexDigits(fields.group(1)) != viewId
        || HexFormat.fromHexDigits(fields.group(2)) >= ownerCount) {
      throw HttpException.ofBadRequest(
          "cursor must be a next_cursor of this view and of this job's present state"
              + (selection == null ? "" : ", with the same prefix and window_start"));
    }
    return new ExportCursor(
        viewId,
        HexFormat.fromHexDigits(fields.group(2)),
        HexFormat.fromHexDigitsToLong(fields.group(3)));
  }

  /** Returns the position after a page that ends at {@code endHash}. */
  ExportCursor advanceTo(long endHash) {
    return endHash == RowPage.END
        ? new ExportCursor(viewId, owner + 1, RowPage.START)
        : new ExportCursor(viewId, owner, endHash);
  }

  String formatCursor() {
    HexFormat hex = HexFormat.of();
    return FORMAT_VERSION
        + hex.toHexDigits(viewId)
        + hex.toHexDigits(owner)
        + hex.toHexDigits(hash);
  }

  private static String describeSelection(JobTopology job, @Nullable RowSelection selection) {
    Parallelism parallelism = job.parallelism();
    return selection == null
        ? (parallelism.originalAggregateCount() == null ? "" : "/" + parallelism.aggregateCount())
        : "/%d/%s/%s"
            .formatted(
                parallelism.aggregateCount(),
                HexFormat.of().formatHex(selection.prefix()),
                selection.windowStartMillis());
  }
}
