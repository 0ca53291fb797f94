package dev.braid.server.http;

import dev.braid.server.security.Secret;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Admits the bearers of tokens. A browser never adds one by itself, so origins need no check. */
record TokenGuard(List<Secret> adminTokens, List<Secret> readTokens) implements AccessGuard {
  private static final String SCHEME = "Bearer ";

  @Override
  public void checkHeaders(HttpHeaders headers, Access requiredAccess) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    if (!authorization.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())) {
      throw createChallenge("this route needs the header 'Authorization: Bearer TOKEN'");
    }
    byte[] token =
        authorization.substring(SCHEME.length()).strip().getBytes(StandardCharsets.ISO_8859_1);
    boolean isReadToken = containsToken(readTokens, token);
    if (!isReadToken && !containsToken(adminTokens, token)) {
      throw createChallenge("the token is neither a read token nor an admin token of this node");
    }
    if (requiredAccess == Access.NODE) {
      throw new HttpException(HttpResponseStatus.FORBIDDEN, "this route is for nodes only");
    }
    if (requiredAccess == Access.ADMIN && isReadToken) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN, "this route needs an admin token, but got a read token");
    }
  }

  private static boolean containsToken(List<Secret> tokens, byte[] candidate) {
    for (Secret token : tokens) {
      if (token.matches(candidate)) {
        return true;
      }
    }
    return false;
  }

  private static HttpException createChallenge(String message) {
    return new HttpException(
        message,
        new Response(
            HttpResponseStatus.UNAUTHORIZED,
            HttpHeaderValues.APPLICATION_JSON,
            Json.encodeValue(Map.of("error", message)),
            Map.of(HttpHeaderNames.WWW_AUTHENTICATE, SCHEME + "realm=\"braid\"")));
  }
}
