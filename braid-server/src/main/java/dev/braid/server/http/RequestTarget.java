package dev.braid.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * A decoded path and query. Segments are users' keys, so the path is split before it is decoded,
 * and is never normalized: a plus sign, a dot segment and an empty segment all stay as they are.
 */
public record RequestTarget(List<String> segments, Map<String, List<String>> query) {
  /**
   * Parses the target of a request line, in which each character stands for one byte.
   *
   * @throws HttpException if it is malformed
   */
  static RequestTarget parse(String uri) {
    if (!uri.startsWith("/")) {
      throw HttpException.ofBadRequest("the request target must start with a slash");
    }
    int queryStart = uri.indexOf('?');
    int pathEnd = queryStart < 0 ? uri.length() : queryStart;
    List<String> segments = new ArrayList<>();
    for (int start = 1; start <= pathEnd; ) {
      int slash = uri.indexOf('/', start);
      int end = slash < 0 ? pathEnd : Math.min(slash, pathEnd);
      segments.add(decodeSegment(uri.substring(start, end)));
      start = end + 1;
    }
    return new RequestTarget(segments, queryStart < 0 ? Map.of() : decodeQuery(uri));
  }

  /** Returns the encoded form, which {@link #parse} turns into an equal target. */
  public String encode() {
    StringBuilder uri = new StringBuilder();
    segments.forEach(segment -> uri.append('/').append(encodeComponent(segment)));
    char separator = '?';
    for (Map.Entry<String, List<String>> parameter : query.entrySet()) {
      for (String value : parameter.getValue()) {
        uri.append(separator).append(encodeComponent(parameter.getKey()));
        uri.append('=').append(encodeComponent(value));
        separator = '&';
      }
    }
    return uri.toString();
  }

  private static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private static Map<String, List<String>> decodeQuery(String uri) {
    try {
      return new QueryStringDecoder(uri).parameters();
    } catch (IllegalArgumentException malformed) {
      throw HttpException.ofBadRequest("the query has a malformed percent-encoding");
    }
  }

  private static String decodeSegment(String segment) {
    if (isPlainAscii(segment)) {
      return segment;
    }
    ByteBuffer bytes = ByteBuffer.allocate(segment.length());
    try {
      for (int index = 0; index < segment.length(); index++) {
        if (segment.charAt(index) == '%') {
          bytes.put((byte) HexFormat.fromHexDigits(segment, index + 1, index + 3));
          index += 2;
        } else {
          bytes.put((byte) segment.charAt(index));
        }
      }
      return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (IllegalArgumentException | IndexOutOfBoundsException | CharacterCodingException e) {
      throw HttpException.ofBadRequest(
          "path segment '" + segment + "' is not percent-encoded UTF-8");
    }
  }

  private static boolean isPlainAscii(String segment) {
    for (int index = 0; index < segment.length(); index++) {
      if (segment.charAt(index) == '%' || segment.charAt(index) >= 0x80) {
        return false;
      }
    }
    return true;
  }
}
