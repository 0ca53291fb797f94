package dev.braid.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * One node's TLS. Between nodes it is version 1.3, and both ends show a certificate of a {@link
 * ClusterAuthority}. The node's key is new in each process, and exists only in its memory.
 */
public final class NodeTls {
  /** Every node's certificate has this name. Asking for it selects mutual TLS on the HTTP port. */
  private static final String NODE_NAME = "node.braid.invalid";

  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 20_000;
  private static final byte HANDSHAKE_RECORD_TYPE = 22;
  private static final int MAX_CLIENT_HELLO_BYTES = 16 << 10;

  /** A paused peer must not keep a connection from closing. */
  private static final long CLOSE_TIMEOUT_MILLIS = 100;

  private final SecuritySettings settings;
  private final Executor executor;
  private final SslContext dialingContext;
  private final SslContext acceptingContext;
  private final SslContext publicContext;
  private final SSLContext httpClientContext;

  /**
   * Issues the node's certificate.
   *
   * @param httpHost the name or address by which HTTP clients reach this node
   * @param executor does the handshakes' computation, which would delay heartbeats on a loop
   */
  public NodeTls(SecuritySettings settings, String httpHost, Executor executor) throws IOException {
    this.settings = settings;
    this.executor = executor;
    List<ClusterAuthority> authorities =
        settings.clusterSecrets().stream().map(ClusterAuthority::new).toList();
    List<X509Certificate> trusted =
        authorities.stream().map(ClusterAuthority::getCertificate).toList();
    Set<String> hosts = new LinkedHashSet<>(List.of(NODE_NAME, httpHost));
    hosts.addAll(LOOPBACK_HOSTS);
    KeyPair keys = generateKeyPair();
    X509Certificate certificate = authorities.get(0).issueCertificate(keys.getPublic(), hosts);

    SslContextBuilder client =
        SslContextBuilder.forClient()
            .keyManager(keys.getPrivate(), certificate)
            .trustManager(trusted)
            .protocols(SslProtocols.TLS_v1_3);
    dialingContext = client.build();
    httpClientContext = ((JdkSslContext) client.sslProvider(SslProvider.JDK).build()).context();
    acceptingContext =
        SslContextBuilder.forServer(keys.getPrivate(), certificate)
            .trustManager(trusted)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(SslProtocols.TLS_v1_3)
            .build();
    SecuritySettings.CertificateFiles files = settings.httpCertificate();
    publicContext =
        (files == null
                ? SslContextBuilder.forServer(keys.getPrivate(), certificate)
                : SslContextBuilder.forServer(files.chain().toFile(), files.privateKey().toFile()))
            .protocols(SslProtocols.TLS_v1_3, SslProtocols.TLS_v1_2)
            .build();
  }

  public SecuritySettings getSettings() {
    return settings;
  }

  /** Returns whether {@code input}, the first bytes of a connection, can be a TLS handshake. */
  public static boolean startsWithHandshake(ByteBuf input) {
    return input.isReadable() && input.getByte(input.readerIndex()) == HANDSHAKE_RECORD_TYPE;
  }

  /** Returns whether the peer of a completed handshake has shown a node's certificate. */
  public static boolean isPeerNode(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    return handler != null && hasPeerCertificate(handler.engine().getSession());
  }

  /** Returns the first handler of a connection to another node. */
  public SslHandler createDialingHandler(ByteBufAllocator allocator) {
    return applyTimeouts(dialingContext.newHandler(allocator, NODE_NAME, -1, executor));
  }

  /** Returns the first handler of a connection that must be from another node. */
  public SslHandler createAcceptingHandler(ByteBufAllocator allocator) {
    return applyTimeouts(acceptingContext.newHandler(allocator, executor));
  }

  /** Returns the first handler of an HTTP connection. Only a node is asked for a certificate. */
  public ChannelHandler createHttpHandler() {
    return new SniHandler(
        (String name) -> NODE_NAME.equals(name) ? acceptingContext : publicContext,
        MAX_CLIENT_HELLO_BYTES,
        HANDSHAKE_TIMEOUT_MILLIS) {
      @Override
      protected SslHandler newSslHandler(SslContext context, ByteBufAllocator allocator) {
        return applyTimeouts(context.newHandler(allocator, executor));
      }
    };
  }

  /** Makes the client a node. Its URLs must hold IP addresses, or their host replaces the name. */
  public void configureHttpClient(HttpClient.Builder builder) {
    SSLParameters parameters = new SSLParameters();
    parameters.setProtocols(new String[] {SslProtocols.TLS_v1_3});
    parameters.setServerNames(List.of(new SNIHostName(NODE_NAME)));
    builder.sslContext(httpClientContext).sslParameters(parameters);
  }

  private static boolean hasPeerCertificate(SSLSession session) {
    try {
      return session.getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException anonymous) {
      return false;
    }
  }

  private static SslHandler applyTimeouts(SslHandler handler) {
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    return handler;
  }

  private static KeyPair generateKeyPair() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot generate a P-256 key: " + e.getMessage(), e);
    }
  }
}
