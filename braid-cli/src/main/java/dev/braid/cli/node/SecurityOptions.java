package dev.braid.cli.node;

import dev.braid.cli.CommandException;
import dev.braid.cli.SecretSource;
import dev.braid.cli.TextFiles;
import dev.braid.connectors.kafka.KafkaSettings;
import dev.braid.server.security.Secret;
import dev.braid.server.security.SecuritySettings;
import dev.braid.server.security.SecuritySettings.CertificateFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The files that hold a node's secrets. */
final class SecurityOptions {
  @Option(
      names = "--cluster-secret-file",
      paramLabel = "PATH",
      description = "Turns on TLS and tokens. Needed beyond loopback. Or set BRAID_CLUSTER_SECRET.")
  private @Nullable Path clusterSecretFile;

  @Option(
      names = "--admin-token-file",
      paramLabel = "PATH",
      description = "The tokens for every route. Or set BRAID_ADMIN_TOKEN.")
  private @Nullable Path adminTokenFile;

  @Option(
      names = "--read-token-file",
      paramLabel = "PATH",
      description = "The tokens for routes that change nothing. Or set BRAID_READ_TOKEN.")
  private @Nullable Path readTokenFile;

  @Option(
      names = "--http-certificate-file",
      paramLabel = "PATH",
      description = "A PEM certificate chain for HTTP clients. Default: one of the cluster's CA.")
  private @Nullable Path certificateFile;

  @Option(names = "--http-key-file", paramLabel = "PATH", description = "Its PEM private key.")
  private @Nullable Path keyFile;

  @Option(
      names = "--kafka-config",
      paramLabel = "PATH",
      split = ",",
      description =
          "Kafka client properties with SASL and TLS settings, one file for each cluster.")
  private List<Path> kafkaFiles = new ArrayList<>();

  /** Returns null if nothing asks for a secured node. */
  @Nullable SecuritySettings readSettings(Map<String, String> environment) {
    List<Secret> secrets = SecretSource.CLUSTER_SECRET.readSecrets(clusterSecretFile, environment);
    if (secrets.stream().anyMatch(Secret::isGuessable)) {
      throw new CommandException(
          "a cluster secret is a pattern or text, so anyone who can connect could guess it. Use the"
              + " output of `openssl rand -hex 32`. To replace the secret of a running cluster, see"
              + " Rotation in docs/security.md");
    }
    List<Secret> adminTokens = SecretSource.ADMIN_TOKEN.readSecrets(adminTokenFile, environment);
    List<Secret> readTokens = SecretSource.READ_TOKEN.readSecrets(readTokenFile, environment);
    CertificateFiles certificate = findCertificateFiles();
    return secrets.isEmpty() && adminTokens.isEmpty() && readTokens.isEmpty() && certificate == null
        ? null
        : new SecuritySettings(secrets, adminTokens, readTokens, certificate);
  }

  List<KafkaSettings> readKafkaSettings() {
    return kafkaFiles.stream()
        .map(file -> KafkaSettings.parse(TextFiles.readText(file, "Kafka file"), file.toString()))
        .toList();
  }

  private @Nullable CertificateFiles findCertificateFiles() {
    if (certificateFile != null && keyFile != null) {
      return new CertificateFiles(certificateFile, keyFile);
    }
    if (certificateFile != null || keyFile != null) {
      throw new CommandException("--http-certificate-file and --http-key-file need each other");
    }
    return null;
  }
}
