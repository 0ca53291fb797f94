package dev.braid.server.security;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** TLS for HTTP clients that are not nodes. */
public final class ClientTls {
  private ClientTls() {}

  /** Returns a context that trusts only the PEM certificates in {@code caFile}. */
  public static SSLContext createContext(Path caFile) throws IOException {
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    try {
      return ((JdkSslContext) builder.trustManager(caFile.toFile()).build()).context();
    } catch (IllegalArgumentException e) {
      throw new IOException("the CA file " + caFile + " is missing or holds no PEM certificate", e);
    }
  }
}
