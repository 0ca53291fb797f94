package dev.braid.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.net.InetAddress;

/**
 * Guards a loopback node, which has no tokens. It keeps web pages from reading or changing the
 * cluster through the user's browser, either with a cross-origin request or with a DNS name that
 * the page's owner has pointed at loopback.
 *
 * @param advertisedAddress the node's {@code host:port}, whose host is accepted beside loopback
 */
record OriginGuard(String advertisedAddress) implements AccessGuard {
  @Override
  public void checkHeaders(HttpHeaders headers, Access requiredAccess) {
    String host = headers.get(HttpHeaderNames.HOST);
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN, "Origin '" + origin + "' differs from Host '" + host + "'");
    }
    // A no-cors request has no Origin, and its duration reveals whether a row has a version.
    String site = headers.get("sec-fetch-site", "none");
    if (!site.equals("none") && !site.equals("same-origin")) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN, "Sec-Fetch-Site '" + site + "' names another origin");
    }
    if (host != null && !isOwnHost(removePort(host))) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "Host '" + host + "' is neither loopback nor this node's advertised host");
    }
  }

  private boolean isOwnHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return (literal != null && literal.isLoopbackAddress())
        || host.equalsIgnoreCase("localhost")
        || host.equalsIgnoreCase(removePort(advertisedAddress));
  }

  private static String removePort(String address) {
    int colon = address.lastIndexOf(':');
    return colon > address.lastIndexOf(']') ? address.substring(0, colon) : address;
  }
}
