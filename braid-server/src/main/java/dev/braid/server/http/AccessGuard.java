package dev.braid.server.http;

import io.netty.handler.codec.http.HttpHeaders;

/** Decides whether a client may use a route that is not public. */
interface AccessGuard {
  /** Throws an {@link HttpException} unless the request has {@code requiredAccess}. */
  void checkHeaders(HttpHeaders headers, Access requiredAccess);
}
