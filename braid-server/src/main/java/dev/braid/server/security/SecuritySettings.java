package dev.braid.server.security;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node of a secured cluster needs.
 *
 * @param clusterSecrets the node proves the first, and accepts a peer that proves any
 * @param httpCertificate what HTTP clients see, or null for the node's own certificate
 */
public record SecuritySettings(
    List<Secret> clusterSecrets,
    List<Secret> adminTokens,
    List<Secret> readTokens,
    @Nullable CertificateFiles httpCertificate) {
  /** PEM files: a certificate chain, and its unencrypted private key. */
  public record CertificateFiles(Path chain, Path privateKey) {}

  public SecuritySettings {
    if (clusterSecrets.isEmpty() || adminTokens.isEmpty()) {
      throw new IllegalArgumentException(
          "a secured node needs both a cluster secret (--cluster-secret-file or"
              + " BRAID_CLUSTER_SECRET) and an admin token (--admin-token-file or"
              + " BRAID_ADMIN_TOKEN)");
    }
    Set<String> values = new HashSet<>();
    for (List<Secret> secrets : List.of(clusterSecrets, adminTokens, readTokens)) {
      if (!secrets.stream().map(Secret::revealValue).distinct().allMatch(values::add)) {
        throw new IllegalArgumentException(
            "the cluster secret, the admin token and the read token must all differ");
      }
    }
  }
}
