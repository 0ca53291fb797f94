package dev.braid.cli.cluster;

import java.util.List;

/**
 * What stays the same across the restarts of a node.
 *
 * @param index the node's number among those of its role
 * @param clientPort for HTTP, or for Kafka's clients
 * @param peerPort for traffic between nodes, or for Kafka's controller
 */
record NodeLayout(NodeRole role, int index, int clientPort, int peerPort) {
  String formatId() {
    return role.getLabel() + "-" + index;
  }

  List<Integer> listPorts() {
    return List.of(clientPort, peerPort);
  }

  String formatClientAddress() {
    return LoopbackPorts.HOST + ":" + clientPort;
  }

  String formatPeerAddress() {
    return LoopbackPorts.HOST + ":" + peerPort;
  }
}
