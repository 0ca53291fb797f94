package dev.braid.blackbox.record;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Applies {@code BRAID_TOKEN} and {@code BRAID_CA_FILE} with the JDK alone, as a user would. */
final class Credentials {
  private static final String TOKEN = System.getenv().getOrDefault("BRAID_TOKEN", "").strip();
  private static final String CA_FILE = System.getenv().getOrDefault("BRAID_CA_FILE", "");

  private Credentials() {}

  static HttpClient.Builder startClient() {
    HttpClient.Builder builder = HttpClient.newBuilder();
    return CA_FILE.isEmpty() ? builder : builder.sslContext(createTrustingContext());
  }

  static HttpRequest.Builder startRequest(URI url) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url);
    return TOKEN.isEmpty() || !url.getScheme().equals("https")
        ? request
        : request.header("Authorization", "Bearer " + TOKEN);
  }

  private static SSLContext createTrustingContext() {
    try (InputStream input = Files.newInputStream(Path.of(CA_FILE))) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot load BRAID_CA_FILE " + CA_FILE + ": " + e, e);
    }
  }
}
