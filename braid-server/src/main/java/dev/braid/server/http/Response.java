package dev.braid.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** A complete reply. */
public record Response(
    HttpResponseStatus status,
    CharSequence contentType,
    byte[] body,
    Map<AsciiString, String> extraHeaders) {
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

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

  FullHttpResponse toNettyResponse(boolean includesBody) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            status,
            includesBody ? Unpooled.wrappedBuffer(body) : Unpooled.EMPTY_BUFFER);
    HttpHeaders headers = response.headers();
    headers.add(HttpHeaderNames.CONTENT_TYPE, contentType);
    headers.addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    headers.add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
    if (hasStatus(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      headers.addInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    extraHeaders.forEach(headers::add);
    return response;
  }
}
