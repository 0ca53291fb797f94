package dev.braid.server.security;

import dev.braid.server.security.SecuritySettings.CertificateFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * Secrets and certificates that tests name with one letter, which is repeated to form the value.
 */
public final class TestSecrets {
  public static final String ADMIN_TOKEN = "admin".repeat(8);
  public static final String READ_TOKEN = "read".repeat(8);

  private TestSecrets() {}

  /** {@code names} has one letter for each cluster secret. */
  public static SecuritySettings createSettings(String names, CertificateFiles httpCertificate) {
    return new SecuritySettings(
        parseSecrets(names),
        Secret.parseList(ADMIN_TOKEN, "test"),
        Secret.parseList(READ_TOKEN, "test"),
        httpCertificate);
  }

  public static NodeTls createTls(String names) throws IOException {
    return new NodeTls(createSettings(names, null), "127.0.0.1", Runnable::run);
  }

  public static ClusterAuthority createAuthority(String name) {
    return new ClusterAuthority(parseSecrets(name).get(0));
  }

  /** Returns a client without a certificate, which trusts the authorities {@code names}. */
  public static HttpClient createHttpClient(String names) throws IOException {
    List<X509Certificate> trusted =
        parseSecrets(names).stream()
            .map(secret -> new ClusterAuthority(secret).getCertificate())
            .toList();
    SslContextBuilder tls =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(trusted);
    return HttpClient.newBuilder().sslContext(((JdkSslContext) tls.build()).context()).build();
  }

  /** Writes an RSA key, and its certificate for loopback from the authority {@code name}. */
  public static CertificateFiles writeCertificate(String name, Path directory)
      throws IOException, GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    KeyPair keys = generator.generateKeyPair();
    X509Certificate certificate =
        createAuthority(name).issueCertificate(keys.getPublic(), List.of("127.0.0.1", "localhost"));
    return new CertificateFiles(
        writePem(directory, "CERTIFICATE", certificate.getEncoded()),
        writePem(directory, "PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private static Path writePem(Path directory, String label, byte[] content) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "test", ".pem"),
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }

  private static List<Secret> parseSecrets(String names) {
    return Arrays.stream(names.split(""))
        .map(name -> Secret.parseList(name.repeat(32), "test").get(0))
        .toList();
  }
}
