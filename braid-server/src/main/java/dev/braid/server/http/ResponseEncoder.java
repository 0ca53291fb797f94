package dev.braid.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Writes a reply into one buffer. Netty's encoder builds a header map and two buffers for each
 * reply, although nearly all replies differ only in their length (journal/reads.md).
 */
final class ResponseEncoder {
  private static final byte[] ROW_HEAD =
      formatHead(Response.ofEncodedJson(HttpResponseStatus.OK, new byte[0]));
  private static final byte[] ABSENT_HEAD =
      formatHead(Response.ofEncodedJson(HttpResponseStatus.NOT_FOUND, new byte[0]));
  private static final byte[] HEAD_END = "\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] CLOSING_HEAD_END = "\r\nconnection: close\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] KEEP_ALIVE_HEAD_END =
      "\r\nconnection: keep-alive\r\n\r\n".getBytes(US_ASCII);

  /**
   * What a reply depends on besides its content.
   *
   * @param isLast whether the connection closes after it
   */
  record Framing(boolean includesBody, boolean isKeepAliveDefault, boolean isLast) {
    static Framing of(HttpRequest request, boolean isLast) {
      return new Framing(
          !request.method().equals(HttpMethod.HEAD),
          request.protocolVersion().isKeepAliveDefault(),
          isLast);
    }
  }

  private ResponseEncoder() {}

  static ByteBuf encodeContinue(ByteBufAllocator allocator) {
    return allocator.ioBuffer().writeBytes("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));
  }

  static ByteBuf encodeReply(ByteBufAllocator allocator, Response reply, Framing framing) {
    byte[] head = getHead(reply);
    byte[] length = Integer.toString(reply.body().length).getBytes(US_ASCII);
    byte[] openHeadEnd = framing.isKeepAliveDefault() ? HEAD_END : KEEP_ALIVE_HEAD_END;
    byte[] headEnd = framing.isLast() ? CLOSING_HEAD_END : openHeadEnd;
    int bodyLength = framing.includesBody() ? reply.body().length : 0;
    return allocator
        .ioBuffer(head.length + length.length + headEnd.length + bodyLength)
        .writeBytes(head)
        .writeBytes(length)
        .writeBytes(headEnd)
        .writeBytes(reply.body(), 0, bodyLength);
  }

  private static byte[] getHead(Response reply) {
    if (HttpHeaderValues.APPLICATION_JSON.contentEquals(reply.contentType())
        && reply.extraHeaders().isEmpty()) {
      if (reply.hasStatus(HttpResponseStatus.OK)) {
        return ROW_HEAD;
      }
      if (reply.hasStatus(HttpResponseStatus.NOT_FOUND)) {
        return ABSENT_HEAD;
      }
    }
    return formatHead(reply);
  }

  /** Returns the head up to the value of {@code content-length}. */
  private static byte[] formatHead(Response reply) {
    StringBuilder head = new StringBuilder("HTTP/1.1 ").append(reply.status()).append("\r\n");
    appendHeader(head, "content-type", reply.contentType());
    appendHeader(head, "cache-control", "no-store");
    appendHeader(head, "x-content-type-options", "nosniff");
    if (reply.hasStatus(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      appendHeader(head, "retry-after", "1");
    }
    reply.extraHeaders().forEach((name, value) -> appendHeader(head, name, value));
    return head.append("content-length: ").toString().getBytes(US_ASCII);
  }

  private static void appendHeader(StringBuilder head, CharSequence name, CharSequence value) {
    if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("header " + name + " has a control character");
    }
    head.append(name).append(": ").append(value).append("\r\n");
  }
}
