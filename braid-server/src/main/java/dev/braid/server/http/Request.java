package dev.braid.server.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A complete request that has matched a route.
 *
 * @param loopIndex the index of the event loop that serves the connection and calls the handler
 * @param eviction completes if others need the memory of this request, which must then stop waiting
 */
public record Request(
    Route route,
    RequestTarget target,
    byte[] body,
    int loopIndex,
    CompletableFuture<Boolean> eviction) {
  /** Creates a request that is never evicted. */
  public Request(Route route, RequestTarget target, byte[] body, int loopIndex) {
    this(route, target, body, loopIndex, new CompletableFuture<>());
  }

  /** Returns the path segment that the route's pattern calls {@code placeholder}. */
  public String getSegment(String placeholder) {
    return target.segments().get(route.indexOfPlaceholder(placeholder));
  }

  /** Returns a path segment that must be a non-negative integer. */
  public int getIntSegment(String placeholder) {
    return (int) parseLong(placeholder, getSegment(placeholder), 0, Integer.MAX_VALUE);
  }

  /** Returns the path segments that the pattern's final {@link Route#KEY} stands for. */
  public List<String> getKeySegments() {
    return target.segments().subList(route.indexOfPlaceholder(Route.KEY), target.segments().size());
  }

  /** Returns a query parameter that must be an integer from zero to {@code maximum}. */
  public long getLongParameter(String name, long defaultValue, long maximum) {
    String text = findParameter(name);
    return text == null ? defaultValue : parseLong(name, text, 0, maximum);
  }

  /**
   * Returns a query parameter that must be {@code true} or {@code false}, and is false if absent.
   */
  public boolean getBooleanParameter(String name) {
    String text = findParameter(name);
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw HttpException.ofBadRequest(name + " must be true or false, but is '" + text + "'");
    }
    return "true".equals(text);
  }

  /** Parses the value of the parameter {@code name}, or throws an {@link HttpException}. */
  public static long parseLong(String name, String text, long minimum, long maximum) {
    try {
      long value = Long.parseLong(text);
      if (value >= minimum && value <= maximum) {
        return value;
      }
    } catch (NumberFormatException malformed) {
      // Reported like a value that is out of range.
    }
    throw HttpException.ofBadRequest(
        name
            + " must be an integer from "
            + minimum
            + " to "
            + maximum
            + ", but is '"
            + text
            + "'");
  }

  public @Nullable String findParameter(String name) {
    List<String> values = target.query().get(name);
    return values == null ? null : values.get(values.size() - 1);
  }
}
