package dev.braid.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;

/**
 * A method and a path pattern. A segment in braces matches any one segment, and a final {@link
 * #KEY} matches one or more.
 *
 * @param requiredAccess the lowest level that may use the route
 * @param parameterNames the query parameters that the route accepts
 * @param fieldNames the fields that the route accepts in its body
 * @param hasBinaryBody whether the body is something other than one JSON object
 */
public record Route(
    HttpMethod method,
    List<String> pattern,
    boolean changesState,
    Access requiredAccess,
    List<String> parameterNames,
    List<String> fieldNames,
    boolean hasBinaryBody) {
  public static final String KEY = "{key}";

  /** Routes with this first segment are for nodes only. */
  private static final String INTERNAL_SEGMENT = "internal";

  /** Returns a GET route that needs no token, so its replies must hold no data of the cluster. */
  public static Route ofPublic(String path) {
    return createRoute(HttpMethod.GET, path, false, Access.PUBLIC);
  }

  public static Route ofQuery(HttpMethod method, String path) {
    return createRoute(method, path, false, Access.READ);
  }

  /** Returns a route that changes nothing, but that a token for reading does not permit. */
  public static Route ofAdminQuery(HttpMethod method, String path) {
    return createRoute(method, path, false, Access.ADMIN);
  }

  public static Route ofCommand(HttpMethod method, String path) {
    return createRoute(method, path, true, Access.ADMIN);
  }

  private static Route createRoute(
      HttpMethod method, String path, boolean changesState, Access access) {
    List<String> pattern = RequestTarget.parse(path).segments();
    boolean isInternal = pattern.get(0).equals(INTERNAL_SEGMENT);
    return new Route(
        method,
        pattern,
        changesState,
        isInternal ? Access.NODE : access,
        List.of(),
        List.of(),
        /* hasBinaryBody= */ false);
  }

  public Route withParameters(String... names) {
    return new Route(
        method, pattern, changesState, requiredAccess, List.of(names), fieldNames, hasBinaryBody);
  }

  public Route withBodyFields(String... names) {
    return new Route(
        method,
        pattern,
        changesState,
        requiredAccess,
        parameterNames,
        List.of(names),
        hasBinaryBody);
  }

  public Route withBinaryBody() {
    return new Route(
        method,
        pattern,
        changesState,
        requiredAccess,
        parameterNames,
        fieldNames,
        /* hasBinaryBody= */ true);
  }

  /** Public routes accept any parameter, because probes and links to pages add their own. */
  void checkParameters(RequestTarget target) {
    if (requiredAccess == Access.PUBLIC) {
      return;
    }
    target
        .query()
        .forEach(
            (name, values) -> {
              checkName("query parameter", name, parameterNames);
              if (Set.copyOf(values).size() > 1) {
                throw HttpException.ofBadRequest(
                    "query parameter '" + name + "' has several different values");
              }
            });
  }

  /** Refuses any field in a JSON object that the handler does not read. */
  void checkUnusedBody(byte[] body) {
    boolean isUnused = fieldNames.isEmpty() && body.length > 0 && requiredAccess != Access.PUBLIC;
    if (isUnused
        && !hasBinaryBody
        && new String(body, StandardCharsets.UTF_8).stripLeading().startsWith("{")) {
      var unusedBody = parseBody(body);
    }
  }

  /**
   * Parses the body of a request.
   *
   * @throws HttpException unless it is one JSON object with only {@link #fieldNames}
   */
  public JsonNode parseBody(byte[] body) {
    JsonNode root = Json.parseObject(body);
    root.fieldNames().forEachRemaining(name -> checkName("body field", name, fieldNames));
    return root;
  }

  private void checkName(String kind, String name, List<String> acceptedNames) {
    if (!acceptedNames.contains(name)) {
      throw HttpException.ofBadRequest(
          "unknown %s '%.64s'; %s accepts %s"
              .formatted(
                  kind,
                  name,
                  formatSignature(),
                  acceptedNames.isEmpty() ? "none" : String.join(", ", acceptedNames)));
    }
  }

  /** Returns the method and the pattern, as documentation shows them. */
  public String formatSignature() {
    return method + " /" + String.join("/", pattern);
  }

  /** Returns the target in which {@code arguments} replace the placeholders, in order. */
  public RequestTarget createTarget(int... arguments) {
    PrimitiveIterator.OfInt remaining = Arrays.stream(arguments).iterator();
    List<String> segments = new ArrayList<>(pattern);
    segments.replaceAll(
        segment -> segment.startsWith("{") ? Integer.toString(remaining.nextInt()) : segment);
    return new RequestTarget(segments, Map.of());
  }

  int indexOfPlaceholder(String placeholder) {
    return pattern.indexOf(placeholder);
  }

  boolean matchesPath(List<String> segments) {
    if (segments.size() < pattern.size()) {
      return false;
    }
    for (int index = 0; index < pattern.size(); index++) {
      String expected = pattern.get(index);
      if (!expected.startsWith("{") && !expected.equals(segments.get(index))) {
        return false;
      }
    }
    return segments.size() == pattern.size() || pattern.get(pattern.size() - 1).equals(KEY);
  }
}
