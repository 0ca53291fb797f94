package dev.braid.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Deadline;
import dev.braid.cli.Json;
import dev.braid.cli.client.ApiRequest.Response;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends each request to the node that answered last, and to the next node if that one fails. */
final class FailoverTransport {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

  /**
   * Precedes each request. A paused node accepts connections, so without a probe it would cost the
   * request's whole timeout, and a request that is not idempotent could not fail over at all.
   */
  private static final ApiRequest PROBE = ApiRequest.ofGet("/readyz", Duration.ofSeconds(1));

  private final List<URI> nodes;
  private final Credentials credentials;
  private volatile int preferredIndex;

  FailoverTransport(List<URI> nodes, Credentials credentials) {
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("nodes is empty");
    }
    this.nodes = List.copyOf(nodes);
    this.credentials = credentials;
  }

  /**
   * Returns the body of a successful response. Retries while some node is unavailable or slow, and
   * fails at once if all refuse the connection.
   */
  JsonNode sendRequest(ApiRequest request) {
    return sendRequest(request, null);
  }

  /** Like {@link #sendRequest(ApiRequest)}, but no attempt lasts beyond {@code callerDeadline}. */
  JsonNode sendRequest(ApiRequest request, @Nullable Deadline callerDeadline) {
    return sendRequest(request, callerDeadline, FailoverTransport::parseResponse);
  }

  /** Like {@link #sendRequest(ApiRequest)}, for a response that is not JSON. */
  byte[] fetchBytes(ApiRequest request) {
    return sendRequest(
        request,
        null,
        (node, response) -> {
          if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw toException(node, response);
          }
          return response.content();
        });
  }

  private <T> T sendRequest(
      ApiRequest request, @Nullable Deadline callerDeadline, BiFunction<URI, Response, T> parser) {
    Deadline deadline = new Deadline(RETRY_TIMEOUT);
    while (true) {
      ApiException transientFailure = null;
      String connectionFailure = "";
      int firstIndex = preferredIndex;
      // A node that is cut off from the cluster answers too, so unready nodes are tried last.
      List<Integer> unreadyIndexes = new ArrayList<>();
      for (int attempt = 0; attempt < nodes.size() + unreadyIndexes.size(); attempt++) {
        boolean isFirstPass = attempt < nodes.size();
        int index =
            isFirstPass
                ? (firstIndex + attempt) % nodes.size()
                : unreadyIndexes.get(attempt - nodes.size());
        URI node = nodes.get(index);
        Duration remainingTime =
            callerDeadline == null ? request.timeout() : callerDeadline.getRemainingTime();
        if (transientFailure != null && remainingTime.isNegative()) {
          throw transientFailure;
        }
        try {
          int probeStatus = PROBE.sendTo(node, credentials).statusCode();
          if (isFirstPass && probeStatus == HttpURLConnection.HTTP_UNAVAILABLE) {
            unreadyIndexes.add(index);
            continue;
          }
          Response response = sendToNode(node, request.limitTimeout(remainingTime));
          if (response.statusCode() != HttpURLConnection.HTTP_UNAVAILABLE) {
            preferredIndex = index;
            return parser.apply(node, response);
          }
          transientFailure = toException(node, response);
          if (!request.isIdempotent() && mayTakeEffect(response)) {
            throw new ApiException(
                response.statusCode(),
                describeUnknownOutcome(node, request, transientFailure.getMessage()));
          }
        } catch (SocketTimeoutException e) {
          transientFailure =
              new ApiException(ApiException.UNREACHABLE, node + " did not answer: " + e);
        } catch (SSLHandshakeException e) {
          connectionFailure = e + ". --ca-file or BRAID_CA_FILE names the certificates to trust";
        } catch (ConnectException | UnknownHostException e) {
          connectionFailure = e.toString();
        } catch (IOException e) {
          connectionFailure =
              e + ". A URL needs the port of a node's --http-listen, not of its --listen";
        }
      }
      if (transientFailure == null) {
        throw new ApiException(
            ApiException.UNREACHABLE, "cannot reach a node at " + nodes + ": " + connectionFailure);
      }
      boolean isOverdue = callerDeadline != null && callerDeadline.getRemainingTime().isNegative();
      if (isOverdue || !deadline.waitForRetry()) {
        throw transientFailure;
      }
    }
  }

  private Response sendToNode(URI node, ApiRequest request) throws IOException {
    try {
      return request.sendTo(node, credentials);
    } catch (IOException e) {
      if (request.isIdempotent()) {
        throw e;
      }
      throw new ApiException(
          ApiException.UNREACHABLE, describeUnknownOutcome(node, request, e.toString()));
    }
  }

  /** A 503 without an error of Braid comes from a proxy, which may have passed the request on. */
  private static boolean mayTakeEffect(Response response) {
    JsonNode body = parseBody(response);
    return !body.has("error") || body.path("may_take_effect").asBoolean();
  }

  private static String describeUnknownOutcome(
      URI node, ApiRequest request, @Nullable String cause) {
    return "%s %s%s got no result and may have taken effect: %s"
        .formatted(request.method(), node, request.target(), cause);
  }

  private static JsonNode parseResponse(URI node, Response response) {
    JsonNode body = parseBody(response);
    if (response.statusCode() >= HttpURLConnection.HTTP_MULT_CHOICE || !body.isObject()) {
      throw toException(node, response);
    }
    return body;
  }

  private static ApiException toException(URI node, Response response) {
    if (response.statusCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
      return new ApiException(
          response.statusCode(),
          node + " needs a valid token: pass --token-file, or set BRAID_TOKEN");
    }
    String fallback =
        node + " answered with status " + response.statusCode() + " and no JSON object of Braid";
    return new ApiException(
        response.statusCode(), parseBody(response).path("error").asText(fallback));
  }

  private static JsonNode parseBody(Response response) {
    try {
      return Json.MAPPER.readTree(response.body());
    } catch (JsonProcessingException e) {
      return Json.MAPPER.missingNode();
    }
  }
}
