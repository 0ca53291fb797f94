package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The content of {@code layout.json}: the settings and ports with which a cluster resumes. A job's
 * plan holds Kafka's address, so ports never change.
 *
 * @param isSecured whether the nodes have been started with a cluster secret
 */
record ClusterLayout(
    int version, ClusterSettings settings, List<NodeLayout> nodes, boolean isSecured) {
  static final int VERSION = 1;

  static ClusterLayout createLayout(ClusterSettings settings) {
    return new ClusterLayout(VERSION, settings, List.of(), false).applySettings(settings);
  }

  /** Returns this layout with {@code newSettings}, and with ports for the nodes that they add. */
  ClusterLayout applySettings(ClusterSettings newSettings) {
    newSettings.checkCompatibleWith(settings);
    int addedCount = -nodes.size();
    for (NodeRole role : NodeRole.values()) {
      addedCount += countNodes(newSettings, role);
    }
    Set<Integer> reservedPorts =
        nodes.stream().flatMap(node -> node.listPorts().stream()).collect(Collectors.toSet());
    int port = LoopbackPorts.findFreeRange(2 * addedCount, reservedPorts);
    List<NodeLayout> newNodes = new ArrayList<>();
    for (NodeRole role : NodeRole.values()) {
      List<NodeLayout> existingNodes = listNodes(role);
      newNodes.addAll(existingNodes);
      for (int index = existingNodes.size(); index < countNodes(newSettings, role); index++) {
        newNodes.add(new NodeLayout(role, index, port, port + 1));
        port += 2;
      }
    }
    return new ClusterLayout(VERSION, newSettings, List.copyOf(newNodes), isSecured);
  }

  ClusterLayout markSecured() {
    return new ClusterLayout(version, settings, nodes, true);
  }

  String formatUrl(NodeLayout node) {
    return (isSecured ? "https://" : "http://") + node.formatClientAddress();
  }

  List<NodeLayout> listNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  NodeLayout findNode(String id) {
    List<String> ids = nodes.stream().map(NodeLayout::formatId).toList();
    if (!ids.contains(id)) {
      throw new CommandException("the cluster has no node '" + id + "'; its nodes are " + ids);
    }
    return nodes.get(ids.indexOf(id));
  }

  String formatRack(NodeLayout node) {
    return "rack-" + node.index() % settings.rackCount();
  }

  String formatKafkaAddress() {
    String external = settings.kafka();
    return external != null ? external : listNodes(NodeRole.KAFKA).get(0).formatClientAddress();
  }

  private static int countNodes(ClusterSettings settings, NodeRole role) {
    return switch (role) {
      case WORKER -> settings.workerCount();
      case COORDINATOR -> settings.coordinatorCount();
      case KAFKA -> settings.kafka() == null ? 1 : 0;
    };
  }
}
