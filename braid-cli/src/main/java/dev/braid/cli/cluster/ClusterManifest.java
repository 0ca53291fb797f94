package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The content of {@code cluster.json}, which describes a local cluster to scripts. */
public record ClusterManifest(String kafka, String storage, List<NodeEntry> nodes) {
  public List<NodeEntry> listNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public NodeEntry getNode(String id) {
    return nodes.stream()
        .filter(node -> node.id().equals(id))
        .findAny()
        .orElseThrow(() -> new CommandException("cluster.json has no node '" + id + "'"));
  }

  /** Returns the workers' URLs, and then the coordinators', which do not answer row reads. */
  public List<URI> listUrls() {
    return Stream.of(NodeRole.WORKER, NodeRole.COORDINATOR)
        .flatMap(role -> listNodes(role).stream())
        .map(node -> URI.create(Objects.requireNonNull(node.url())))
        .toList();
  }
}
