package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.Credentials;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the cluster that a command addresses. */
public final class ClientOptions {
  @Option(
      names = "--url",
      paramLabel = "URL[,URL...]",
      description = "Nodes of the cluster. Default: BRAID_URL, then the local cluster.")
  private @Nullable String urls;

  @Option(
      names = "--token-file",
      paramLabel = "PATH",
      description = "Holds a read or admin token. Default: BRAID_TOKEN_FILE or BRAID_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "PATH",
      description = "PEM certificates to trust. Default: BRAID_CA_FILE, then those of the JDK.")
  private @Nullable Path caFile;

  public BraidClient openClient() {
    return findExplicitUrls()
        .map(list -> Arrays.stream(list.split(",", -1)).map(ClientOptions::parseUrl).toList())
        .or(() -> findLocalManifest().map(ClusterManifest::listUrls))
        .map(nodes -> new BraidClient(nodes, new Credentials(tokenFile, caFile, System.getenv())))
        .orElseThrow(
            () ->
                new CommandException(
                    "no cluster is selected: pass --url, set BRAID_URL or run `braid cluster up`"));
  }

  /** Returns the local cluster's manifest, unless the command addresses explicit URLs. */
  public Optional<ClusterManifest> findLocalManifest() {
    return findExplicitUrls().isPresent()
        ? Optional.empty()
        : DefaultCluster.findCluster().map(LocalCluster::readManifest);
  }

  private Optional<String> findExplicitUrls() {
    return Optional.ofNullable(urls)
        .or(() -> Optional.ofNullable(System.getenv("BRAID_URL")).filter(url -> !url.isEmpty()));
  }

  private static URI parseUrl(String text) {
    String message =
        "the URL '" + text + "' must have the form http://HOST:PORT or https://HOST:PORT";
    try {
      URI url = new URI(text.strip());
      boolean isHttp = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
      if (!isHttp || url.getHost() == null || url.getPort() > 0xFFFF || url.getRawQuery() != null) {
        throw new CommandException(message);
      }
      return url;
    } catch (URISyntaxException e) {
      throw new CommandException(message, e);
    }
  }
}
