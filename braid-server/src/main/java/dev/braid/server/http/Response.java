package dev.braid.server.http;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** A complete reply. */
public record Response(
    HttpResponseStatus status,
    CharSequence contentType,
    byte[] body,
    Map<AsciiString, String> extraHeaders) {
  public Response(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    this(status, contentType, body, Map.of());
  }

  public static Response ofEncodedJson(HttpResponseStatus status, byte[] json) {
    return new Response(status, HttpHeaderValues.APPLICATION_JSON, json);
  }

  public static Response ofJson(HttpResponseStatus status, Object value) {
    return ofEncodedJson(status, Json.encodeValue(value));
  }

  public static Response ofJson(Object value) {
    return ofJson(HttpResponseStatus.OK, value);
  }

  public static Response ofError(HttpResponseStatus status, String message) {
    return ofJson(status, Map.of("error", message));
  }

  public static Response ofText(String text) {
    return new Response(
        HttpResponseStatus.OK, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
  }

  public boolean hasStatus(HttpResponseStatus expected) {
    return status.equals(expected);
  }
}
