package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.TimestampParser;
import dev.braid.core.record.WindowKey;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A request for consecutive windows of one key, and the writer of its reply.
 *
 * @param keySegments the key without its window
 */
record LastWindows(
    WindowPlan plan, long latestStartMillis, int windowCount, List<String> keySegments) {
  private static final int DEFAULT_WINDOW_COUNT = 10;
  private static final int MAX_TOTAL_KEY_BYTES = 4 << 20;

  static LastWindows parseRequest(Request request, ViewPlan view, ViewCodec codec, long nowMillis) {
    WindowPlan plan = view.window();
    if (plan == null) {
      throw HttpException.ofBadRequest("view " + view.name() + " has no windows");
    }
    List<String> keySegments = listKeySegments(request, view);
    String last = request.findParameter("last");
    long windowCount =
        last == null
            ? DEFAULT_WINDOW_COUNT
            : Request.parseLong("last", last, 1, BatchGet.MAX_KEY_COUNT);
    String until = request.findParameter("until");
    LastWindows windows =
        new LastWindows(
            plan,
            plan.findLatestStart(until == null ? nowMillis : parseTime(until)),
            (int) windowCount,
            keySegments);
    // Encoding the oldest and the newest key validates those between them.
    int keyBytes =
        Math.max(
            windows.measureKeyBytes(codec),
            windows.encodeKey(windows.windowCount - 1, codec).length);
    if (keyBytes * windowCount > MAX_TOTAL_KEY_BYTES) {
      throw HttpException.ofBadRequest(
          "last is %d, but the limit for a key of %d bytes is %d"
              .formatted(windowCount, keyBytes, MAX_TOTAL_KEY_BYTES / keyBytes));
    }
    return windows;
  }

  int measureKeyBytes(ViewCodec codec) {
    return encodeKey(0, codec).length;
  }

  /** Returns the key of each window, newest first. It can take milliseconds. */
  List<byte[]> encodeKeys(ViewCodec codec) {
    return IntStream.range(0, windowCount).mapToObj(index -> encodeKey(index, codec)).toList();
  }

  private byte[] encodeKey(int index, ViewCodec codec) {
    List<@Nullable String> columns = new ArrayList<>(keySegments);
    columns.add(Long.toString(getStartMillis(index)));
    return codec.encodeKey(columns);
  }

  /** {@code results} are those of {@code encodedKeys}. */
  Response formatReply(List<byte[]> encodedKeys, List<ReadResult> results, ViewCodec codec) {
    ByteWriter json = new ByteWriter();
    ViewCodec.writeRaw("{\"windows\":[", json);
    for (int index = 0; index < results.size(); index++) {
      long startMillis = getStartMillis(index);
      ViewCodec.writeRaw((index == 0 ? "{" : ",{") + "\"window_start\":" + startMillis, json);
      ViewCodec.writeRaw(",\"window_end\":" + (startMillis + plan.sizeMillis()), json);
      ReadResult result = results.get(index);
      codec.writeStatusAndRow(
          encodedKeys.get(index),
          BatchGet.exceedsReplyLimit(result, json) ? ReadResult.UNAVAILABLE : result,
          json);
      json.writeByte('}');
    }
    ViewCodec.writeRaw("]}", json);
    return Response.ofEncodedJson(HttpResponseStatus.OK, json.toByteArray());
  }

  private long getStartMillis(int index) {
    return latestStartMillis - index * plan.slideMillis();
  }

  private static List<String> listKeySegments(Request request, ViewPlan view) {
    List<String> segments =
        request.route().equals(Routes.GET_WINDOWS) ? request.getKeySegments() : List.of();
    List<String> names =
        view.keyColumns().stream()
            .limit(view.keyColumns().size() - 1L)
            .map(KeyColumn::name)
            .toList();
    if (segments.size() != names.size()) {
      throw HttpException.ofBadRequest(
          "besides its window, view %s is grouped by (%s), but the key's column count is %d"
              .formatted(view.name(), String.join(", ", names), segments.size()));
    }
    return segments;
  }

  private static long parseTime(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    long millis =
        text.matches("-?[0-9]{1,18}")
            ? Long.parseLong(text)
            : TimestampParser.parseEpochMillis(bytes, 0, bytes.length);
    if (millis == TimestampParser.INVALID || !WindowKey.isValidTime(millis)) {
      throw HttpException.ofBadRequest(
          "until must be epoch milliseconds or ISO 8601 in the years 1 to 9999, but is '%.64s'"
              .formatted(text));
    }
    return millis;
  }
}
