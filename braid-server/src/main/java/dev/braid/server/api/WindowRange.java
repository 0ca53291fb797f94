package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.TimestampParser;
import dev.braid.core.record.WindowKey;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The consecutive windows that a request selects with {@code last} and {@code until}. */
record WindowRange(ViewPlan view, WindowPlan plan, long latestStartMillis, int windowCount) {
  private static final int DEFAULT_WINDOW_COUNT = 10;
  private static final int MAX_TOTAL_KEY_BYTES = 4 << 20;

  static WindowRange parseRange(
      ViewPlan view, @Nullable String last, @Nullable String until, long nowMillis) {
    WindowPlan plan = view.window();
    if (plan == null) {
      throw HttpException.ofBadRequest("view " + view.name() + " has no windows");
    }
    long windowCount =
        last == null
            ? DEFAULT_WINDOW_COUNT
            : Request.parseLong("last", last, 1, BatchGet.MAX_KEY_COUNT);
    return new WindowRange(
        view,
        plan,
        plan.findLatestStart(
            until == null
                ? convertWallTime(view, plan, nowMillis, "until")
                : parseTime("until", until)),
        (int) windowCount);
  }

  /** Returns the start of the window at {@code index}, which is 0 for the newest. */
  long getStartMillis(int index) {
    return latestStartMillis - index * plan.slideMillis();
  }

  long getOldestStartMillis() {
    return getStartMillis(windowCount - 1);
  }

  long getEndMillis() {
    return latestStartMillis + plan.sizeMillis();
  }

  /** Returns the JSON fields with the bounds of the whole range. */
  String formatBounds() {
    return "\"window_start\":" + getOldestStartMillis() + ",\"window_end\":" + getEndMillis();
  }

  /** Returns the key of the window at {@code index}. {@code columns} lack the window. */
  byte[] encodeKey(List<? extends @Nullable String> columns, int index, ViewCodec codec) {
    if (columns.size() != view.keyColumns().size() - 1) {
      List<String> names =
          view.keyColumns().stream()
              .limit(view.keyColumns().size() - 1L)
              .map(KeyColumn::name)
              .toList();
      throw HttpException.ofBadRequest(
          "besides its window, view %s is grouped by (%s), but the key's column count is %d"
              .formatted(view.name(), String.join(", ", names), columns.size()));
    }
    List<@Nullable String> allColumns = new ArrayList<>(columns);
    allColumns.add(Long.toString(getStartMillis(index)));
    return codec.encodeColumns(allColumns);
  }

  /** Refuses a key of {@code keyBytes} if its copies for all windows are too large. */
  void checkKeyBytes(int keyBytes) {
    if (keyBytes * windowCount > MAX_TOTAL_KEY_BYTES) {
      throw HttpException.ofBadRequest(
          "last is %d, but the limit for a key of %d bytes is %d"
              .formatted(windowCount, keyBytes, MAX_TOTAL_KEY_BYTES / keyBytes));
    }
  }

  /**
   * Returns the start of the one window that the parameter {@code window_start} selects, or null if
   * the view has no windows. The default is the oldest window that contains {@code nowMillis}.
   */
  static @Nullable Long parseWindowStart(ViewPlan view, Request request, long nowMillis) {
    String text = request.findParameter("window_start");
    WindowPlan plan = view.window();
    if (plan == null) {
      if (text != null) {
        throw HttpException.ofBadRequest("view " + view.name() + " has no windows");
      }
      return null;
    }
    if (text == null) {
      return plan.findLatestStart(convertWallTime(view, plan, nowMillis, "window_start"))
          - plan.sizeMillis()
          + plan.slideMillis();
    }
    long startMillis = parseTime("window_start", text);
    ViewCodec.checkWindowStart(plan, Long.toString(startMillis));
    return startMillis;
  }

  private static long convertWallTime(
      ViewPlan view, WindowPlan plan, long wallMillis, String parameterName) {
    OptionalLong timeMillis = plan.convertWallTime(wallMillis);
    if (timeMillis.isEmpty()) {
      throw HttpException.ofBadRequest(
          "%s is required, because the window's time in view %s has an offset or a time zone that does not determine the present window"
              .formatted(parameterName, view.name()));
    }
    return timeMillis.getAsLong();
  }

  private static long parseTime(String name, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    long millis =
        text.matches("-?[0-9]{1,18}")
            ? Long.parseLong(text)
            : TimestampParser.parseEpochMillis(bytes, 0, bytes.length);
    if (millis == TimestampParser.INVALID || !WindowKey.isValidTime(millis)) {
      throw HttpException.ofBadRequest(
          "%s must be epoch milliseconds or ISO 8601 in the years 1 to 9999, but is '%.64s'"
              .formatted(name, text));
    }
    return millis;
  }
}
