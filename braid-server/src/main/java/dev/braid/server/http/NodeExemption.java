package dev.braid.server.http;

import dev.braid.server.security.NodeTls;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaders;
import org.jspecify.annotations.Nullable;

/** Guards one TLS connection. A node may use every route, and any other client needs a token. */
final class NodeExemption implements AccessGuard {
  private final Channel channel;
  private final AccessGuard clientGuard;

  /** Null until the first request, which follows the handshake. */
  private @Nullable Boolean isNode;

  NodeExemption(Channel channel, AccessGuard clientGuard) {
    this.channel = channel;
    this.clientGuard = clientGuard;
  }

  @Override
  public void checkHeaders(HttpHeaders headers, Access requiredAccess) {
    if (isNode == null) {
      isNode = NodeTls.isPeerNode(channel);
    }
    if (!isNode) {
      clientGuard.checkHeaders(headers, requiredAccess);
    }
  }
}
