package dev.braid.cli.client;

import dev.braid.cli.CommandException;
import dev.braid.cli.SecretSource;
import dev.braid.server.security.ClientTls;
import dev.braid.server.security.Secret;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A client's token, and the certificate authorities that it trusts. */
public final class Credentials {
  private final @Nullable String authorization;
  private final @Nullable Path caFile;
  private final @Nullable SSLContext tls;

  /** Connections are reused only among requests with the same factory. */
  private final @Nullable SSLSocketFactory socketFactory;

  /** The environment supplies what is null. Without a CA file, the JDK's trust store applies. */
  public Credentials(
      @Nullable Path tokenFile, @Nullable Path caFile, Map<String, String> environment) {
    List<Secret> tokens = SecretSource.CLIENT_TOKEN.readSecrets(tokenFile, environment);
    authorization = tokens.isEmpty() ? null : "Bearer " + tokens.get(0).revealValue();
    String variablePath = SecretSource.findVariable(environment, "BRAID_CA_FILE");
    this.caFile = caFile != null || variablePath == null ? caFile : Path.of(variablePath);
    tls = this.caFile == null ? null : createContext(this.caFile);
    socketFactory = tls == null ? null : tls.getSocketFactory();
  }

  public static Credentials ofEnvironment() {
    return new Credentials(null, null, System.getenv());
  }

  /** Returns the {@code Authorization} header. A token is never sent without encryption. */
  public Optional<String> findAuthorization(URI url) {
    return url.getScheme().equals("https") ? Optional.ofNullable(authorization) : Optional.empty();
  }

  public HttpClient createHttpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    return (tls == null ? builder : builder.sslContext(tls)).build();
  }

  public HttpRequest.Builder startRequest(URI url) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url);
    findAuthorization(url).ifPresent(value -> request.header("Authorization", value));
    return request;
  }

  public Optional<Path> findCaFile() {
    return Optional.ofNullable(caFile);
  }

  Optional<SSLSocketFactory> findSocketFactory() {
    return Optional.ofNullable(socketFactory);
  }

  private static SSLContext createContext(Path caFile) {
    try {
      return ClientTls.createContext(caFile);
    } catch (IOException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }
}
