package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.read.ReadResult;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.HttpServer;
import dev.braid.server.http.Json;
import dev.braid.server.http.Request;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of a batch-get request, and the writer of its reply.
 *
 * <p>Skewed batches repeat their hot keys, so each distinct string is read and formatted once.
 *
 * @param mergedRange the windows to merge for each key, or null for a plain read
 * @param distinctKeys the keys as the request spells them, which the reply echoes
 * @param encodedKeys the encoding of each distinct key, with the oldest window of {@code
 *     mergedRange}
 * @param keyIndexes for each requested key, its index among the distinct ones
 */
record BatchGet(
    @Nullable WindowRange mergedRange,
    List<JsonNode> distinctKeys,
    List<byte[]> encodedKeys,
    IntList keyIndexes,
    long timeoutMillis) {
  static final int MAX_KEY_COUNT = 10_000;

  private static final long MAX_REPLY_BYTES = Math.min(1 << 29, HttpServer.REQUEST_MEMORY_BYTES);
  private static final int EXPECTED_RESULT_BYTES = 200;
  private static final byte[] RESULTS_START = "\"results\":[".getBytes(US_ASCII);
  private static final byte[] KEY_FIELD = "{\"key\":".getBytes(US_ASCII);

  static BatchGet parseBody(byte[] body, ViewCodec codec, long nowMillis) {
    JsonNode root = Routes.BATCH_GET.parseBody(body);
    JsonNode keys = root.path("keys");
    if (!keys.isArray()) {
      throw HttpException.ofBadRequest("keys must be an array");
    }
    if (keys.size() > MAX_KEY_COUNT) {
      throw HttpException.ofBadRequest(
          "keys has " + keys.size() + " elements, but the limit is " + MAX_KEY_COUNT);
    }
    WindowRange range = parseMergedRange(root, codec, nowMillis);
    BatchGet batch =
        new BatchGet(
            range,
            new ArrayList<>(keys.size()),
            new ArrayList<>(keys.size()),
            new IntArrayList(keys.size()),
            getTimeoutMillis(root));
    // A HashMap of strings stays fast when a request's keys have equal hash codes.
    Map<String, Integer> indexesByText = new HashMap<>(2 * keys.size());
    for (JsonNode key : keys) {
      int newIndex = batch.distinctKeys.size();
      Integer index = key.isTextual() ? indexesByText.putIfAbsent(key.textValue(), newIndex) : null;
      if (index == null) {
        batch.distinctKeys.add(key);
        List<@Nullable String> columns = listColumns(key);
        batch.encodedKeys.add(
            range == null
                ? codec.encodeKey(columns)
                : range.encodeKey(columns, range.windowCount() - 1, codec));
      }
      batch.keyIndexes.add(index == null ? newIndex : index);
    }
    return batch;
  }

  /** Returns an upper bound on the number of keys in {@code body}, without parsing it. */
  static int estimateKeyCount(byte[] body) {
    int commaCount = 0;
    for (byte character : body) {
      commaCount += character == ',' ? 1 : 0;
    }
    return Math.min(MAX_KEY_COUNT, commaCount + 1);
  }

  static long getTimeoutMillis(JsonNode body) {
    return body.hasNonNull("timeout_ms")
        ? Request.parseLong(
            "timeout_ms", body.get("timeout_ms").toString(), 0, RowRoutes.MAX_TIMEOUT_MILLIS)
        : RowRoutes.DEFAULT_TIMEOUT_MILLIS;
  }

  /**
   * {@code results} are those of {@link #encodedKeys}. Repeated keys and escapes multiply the size
   * of rows, so the rows beyond {@link #MAX_REPLY_BYTES} are reported as unavailable.
   */
  byte[] formatReply(List<ReadResult> results, ViewCodec codec) {
    ByteWriter json = new ByteWriter(EXPECTED_RESULT_BYTES * (keyIndexes.size() + 1));
    int[] resultOffsets = new int[results.size()];
    int[] resultLengths = new int[results.size()];
    json.writeByte('{');
    if (mergedRange != null) {
      ViewCodec.writeRaw(mergedRange.formatBounds() + ",", json);
    }
    ViewCodec.writeRaw(RESULTS_START, json);
    for (int position = 0; position < keyIndexes.size(); position++) {
      if (position > 0) {
        json.writeByte(',');
      }
      int index = keyIndexes.getInt(position);
      if (exceedsReplyLimit(results.get(index), json)) {
        writeResult(index, ReadResult.UNAVAILABLE, codec, json);
      } else if (resultLengths[index] == 0) {
        resultOffsets[index] = json.size();
        writeResult(index, results.get(index), codec, json);
        resultLengths[index] = json.size() - resultOffsets[index];
      } else {
        json.writeBytes(json.getArray(), resultOffsets[index], resultLengths[index]);
      }
    }
    json.writeByte(']');
    json.writeByte('}');
    return json.toByteArray();
  }

  /** Returns whether {@code result} has a row for which {@code reply} has no room. */
  static boolean exceedsReplyLimit(ReadResult result, ByteWriter reply) {
    return reply.size() > MAX_REPLY_BYTES && result.status() == ReadResult.Status.OK;
  }

  private static @Nullable WindowRange parseMergedRange(
      JsonNode body, ViewCodec codec, long nowMillis) {
    JsonNode merge = body.path("merge");
    if (body.hasNonNull("merge") && !merge.isBoolean()) {
      throw HttpException.ofBadRequest(
          "merge must be true or false, but is %.64s".formatted(merge));
    }
    String last = body.hasNonNull("last") ? body.get("last").toString() : null;
    JsonNode time = body.path("until");
    String until =
        time.isTextual() ? time.textValue() : body.hasNonNull("until") ? time.toString() : null;
    if (merge.booleanValue()) {
      return WindowRange.parseRange(codec.getView(), last, until, nowMillis);
    }
    if (last != null || until != null) {
      throw HttpException.ofBadRequest("in a batch, last and until need \"merge\": true");
    }
    return null;
  }

  private void writeResult(int index, ReadResult result, ViewCodec codec, ByteWriter json) {
    ViewCodec.writeRaw(KEY_FIELD, json);
    writeKey(distinctKeys.get(index), json);
    codec.writeStatusAndRow(encodedKeys.get(index), result, json);
    json.writeByte('}');
  }

  private static void writeKey(JsonNode key, ByteWriter json) {
    if (key.isTextual()) {
      json.writeByte('"');
      ViewCodec.writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(key.textValue()), json);
      json.writeByte('"');
    } else {
      ViewCodec.writeRaw(Json.encodeValue(key), json);
    }
  }

  private static List<@Nullable String> listColumns(JsonNode key) {
    List<@Nullable String> columns = new ArrayList<>(1);
    for (JsonNode column : key.isArray() ? key : List.of(key)) {
      if (column.isContainerNode() || column.isFloatingPointNumber()) {
        throw HttpException.ofBadRequest(
            "a key column must be a string, an integer, a boolean or null, but is %.64s"
                .formatted(column));
      }
      columns.add(column.isNull() ? null : column.asText());
    }
    return columns;
  }
}
