package dev.braid.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON conventions of the HTTP routes: records map to objects with snake_case names. */
public final class Json {
  /** Bounds the tree of a request body, which would otherwise be 30 times the body's size. */
  private static final long MAX_TOKEN_COUNT = 1_000_000;

  /** Twice the longest job file. The parser holds several copies of a string at once. */
  private static final int MAX_STRING_LENGTH = 2 << 20;

  /** The factory keeps thousands of the field names that its parsers have seen. */
  private static final int MAX_NAME_LENGTH = 1_024;

  private static final ObjectMapper MAPPER = createMapper(MAX_TOKEN_COUNT);

  private static final ObjectReader REQUEST_READER =
      MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  /** A node's reply grows with its task count. It is limited in bytes, and becomes no tree. */
  private static final ObjectMapper REPLY_MAPPER = createMapper(Long.MAX_VALUE);

  private Json() {}

  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Decodes the reply of another node. */
  public static <T> T decodeValue(byte[] json, Class<T> type) {
    try {
      return REPLY_MAPPER.readValue(json, type);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Parses a request body.
   *
   * @throws HttpException unless it is one JSON object
   */
  public static JsonNode parseObject(byte[] body) {
    JsonNode root;
    try {
      root = REQUEST_READER.readTree(body);
    } catch (StreamConstraintsException excess) {
      throw HttpException.ofBadRequest(
          "the request body exceeds a limit: "
              + excess.getOriginalMessage().replaceFirst(", from `.*`", ""));
    } catch (IOException malformed) {
      String cause =
          malformed instanceof JsonProcessingException json
              ? json.getOriginalMessage()
              : malformed.getMessage();
      throw new HttpException(
          HttpResponseStatus.BAD_REQUEST, "the request body is not valid JSON: " + cause);
    }
    if (!root.isObject()) {
      throw HttpException.ofBadRequest("the request body must be a JSON object");
    }
    return root;
  }

  private static ObjectMapper createMapper(long maxTokenCount) {
    return JsonMapper.builder(
            JsonFactory.builder()
                .streamReadConstraints(
                    StreamReadConstraints.builder()
                        .maxTokenCount(maxTokenCount)
                        .maxStringLength(MAX_STRING_LENGTH)
                        .maxNameLength(MAX_NAME_LENGTH)
                        .build())
                .build())
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .build();
  }
}
