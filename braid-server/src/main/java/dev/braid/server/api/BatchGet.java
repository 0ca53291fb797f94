package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.read.ReadResult;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Json;
import dev.braid.server.http.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a batch-get request, and the writer of its reply.
 *
 * @param requestedKeys the JSON array of keys, which the reply echoes
 */
record BatchGet(JsonNode requestedKeys, List<byte[]> encodedKeys, long timeoutMillis) {
  static final int MAX_KEY_COUNT = 10_000;

  private static final int EXPECTED_RESULT_BYTES = 200;
  private static final byte[] RESULTS_START = "{\"results\":[".getBytes(US_ASCII);
  private static final byte[] KEY_FIELD = "{\"key\":".getBytes(US_ASCII);
  private static final byte[] OK = ",\"status\":\"ok\",\"row\":".getBytes(US_ASCII);
  private static final byte[] ABSENT = ",\"status\":\"absent\"".getBytes(US_ASCII);
  private static final byte[] UNAVAILABLE = ",\"status\":\"unavailable\"".getBytes(US_ASCII);

  static BatchGet parseBody(byte[] body, ViewCodec codec) {
    JsonNode root = Json.parseObject(body);
    JsonNode keys = root.path("keys");
    if (!keys.isArray()) {
      throw HttpException.ofBadRequest("keys must be an array");
    }
    if (keys.size() > MAX_KEY_COUNT) {
      throw HttpException.ofBadRequest(
          "keys has " + keys.size() + " elements, but the limit is " + MAX_KEY_COUNT);
    }
    List<byte[]> encodedKeys = new ArrayList<>(keys.size());
    keys.forEach(key -> encodedKeys.add(codec.encodeKey(listColumns(key))));
    return new BatchGet(keys, encodedKeys, getTimeoutMillis(root));
  }

  static long getTimeoutMillis(JsonNode body) {
    return body.hasNonNull("timeout_ms")
        ? Request.parseLong(
            "timeout_ms", body.get("timeout_ms").toString(), 0, RowRoutes.MAX_TIMEOUT_MILLIS)
        : RowRoutes.DEFAULT_TIMEOUT_MILLIS;
  }

  byte[] formatReply(List<ReadResult> results, ViewCodec codec) {
    ByteWriter json = new ByteWriter(EXPECTED_RESULT_BYTES * (results.size() + 1));
    ViewCodec.writeRaw(RESULTS_START, json);
    for (int index = 0; index < results.size(); index++) {
      if (index > 0) {
        json.writeByte(',');
      }
      ViewCodec.writeRaw(KEY_FIELD, json);
      writeKey(requestedKeys.get(index), json);
      ReadResult result = results.get(index);
      switch (result.status()) {
        case OK -> {
          ViewCodec.writeRaw(OK, json);
          codec.writeRow(encodedKeys.get(index), result, json);
        }
        case ABSENT -> ViewCodec.writeRaw(ABSENT, json);
        case UNAVAILABLE -> ViewCodec.writeRaw(UNAVAILABLE, json);
      }
      json.writeByte('}');
    }
    json.writeByte(']');
    json.writeByte('}');
    return json.toByteArray();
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
