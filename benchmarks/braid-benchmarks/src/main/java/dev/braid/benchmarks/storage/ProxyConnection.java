package dev.braid.benchmarks.storage;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URISyntaxException;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.NameValuePair;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.net.URIBuilder;

/**
 * Forwards the requests of one client connection. Headers pass unchanged, because the signature
 * covers them. A failure on either side closes both, as it would without a proxy.
 */
final class ProxyConnection {
  private static final int CHUNK_BYTES = 128 << 10;

  private final StoreProxy proxy;
  private final URI serverEndpoint;
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private final DefaultBHttpServerConnection client =
      new DefaultBHttpServerConnection("http", Http1Config.DEFAULT);
  private DefaultBHttpClientConnection server =
      new DefaultBHttpClientConnection(Http1Config.DEFAULT);

  ProxyConnection(StoreProxy proxy, URI serverEndpoint) {
    this.proxy = proxy;
    this.serverEndpoint = serverEndpoint;
  }

  /** Returns when the connection has ended. */
  void forwardRequests(Socket socket) {
    try {
      socket.setTcpNoDelay(true);
      client.bind(socket);
      for (ClassicHttpRequest request = client.receiveRequestHeader();
          request != null;
          request = client.receiveRequestHeader()) {
        forwardRequest(request);
      }
    } catch (IOException | HttpException | URISyntaxException closed) {
      // The client sees a closed connection, and the log has the request with the status 0.
    } finally {
      server.close(CloseMode.IMMEDIATE);
    }
  }

  private void forwardRequest(ClassicHttpRequest request)
      throws IOException, HttpException, URISyntaxException {
    long startNanos = System.nanoTime();
    URIBuilder target = new URIBuilder(request.getPath());
    MeteredBody requestBody = new MeteredBody(proxy.uploadLink, chunk);
    MeteredBody responseBody = new MeteredBody(proxy.downloadLink, chunk);
    int status = 0;
    try {
      proxy.checkAvailable();
      reconnectIfClosed();
      SharedLink.sleepUntil(startNanos + proxy.getLatencyNanos());
      client.receiveRequestEntity(request);
      requestBody.attachTo(request);
      server.sendRequestHeader(request);
      server.sendRequestEntity(request);
      server.flush();

      ClassicHttpResponse response = server.receiveResponseHeader();
      proxy.checkAvailable();
      client.sendResponseHeader(response);
      if (MessageSupport.canResponseHaveBody(request.getMethod(), response)) {
        server.receiveResponseEntity(response);
        responseBody.attachTo(response);
        client.sendResponseEntity(response);
      }
      client.flush();
      status = response.getCode();
    } finally {
      boolean isListing = target.getFirstQueryParam("list-type") != null;
      Header range = request.getFirstHeader(HttpHeaders.RANGE);
      proxy.recordRequest(
          new StoreRequest(
              startNanos,
              System.nanoTime(),
              isListing ? "LIST" : request.getMethod(),
              isListing ? parsePrefix(target) : parseKey(target),
              range == null ? null : range.getValue(),
              requestBody.getByteCount(),
              responseBody.getByteCount(),
              status));
    }
  }

  /** The client cannot see that the server has closed an idle connection. */
  private void reconnectIfClosed() throws IOException {
    if (server.isStale()) {
      server.close(CloseMode.IMMEDIATE);
      Socket socket = new Socket(serverEndpoint.getHost(), serverEndpoint.getPort());
      server = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
      server.bind(socket);
      socket.setTcpNoDelay(true);
    }
  }

  private static String parsePrefix(URIBuilder target) {
    NameValuePair prefix = target.getFirstQueryParam("prefix");
    return prefix == null ? "" : prefix.getValue();
  }

  private static String parseKey(URIBuilder target) {
    return String.join("/", target.getPathSegments().stream().skip(1).toList());
  }
}
