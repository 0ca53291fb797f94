package dev.braid.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;

/** Ends a request with an error reply. The message is for the client. */
public final class HttpException extends RuntimeException {
  private final transient Response response;

  public HttpException(HttpResponseStatus status, String message) {
    this(message, Response.ofError(status, message));
  }

  /** Replies with {@code response}, which has more fields than the message. */
  public HttpException(String message, Response response) {
    super(message, null, false, false);
    this.response = response;
  }

  public static HttpException ofBadRequest(String message) {
    return new HttpException(HttpResponseStatus.BAD_REQUEST, message);
  }

  public static HttpException ofNotFound(String message) {
    return new HttpException(HttpResponseStatus.NOT_FOUND, message);
  }

  public static HttpException ofConflict(String message) {
    return new HttpException(HttpResponseStatus.CONFLICT, message);
  }

  public static HttpException ofUnavailable(String message) {
    return new HttpException(HttpResponseStatus.SERVICE_UNAVAILABLE, message);
  }

  /** Returns a 503 after which a client must not repeat a request that is not idempotent. */
  public static HttpException ofUnknownOutcome(String message) {
    return new HttpException(
        message,
        Response.ofJson(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            Map.of("error", message, "may_take_effect", true)));
  }

  /** Replaces the reply to a request of {@code method} that has already been handled. */
  public static HttpException ofDiscardedReply(HttpMethod method, String message) {
    return method.equals(HttpMethod.GET) ? ofUnavailable(message) : ofUnknownOutcome(message);
  }

  public Response getResponse() {
    return response;
  }
}
