package dev.braid.server.node;

/**
 * The options of a coordinator.
 *
 * @param index its own index in {@link NodeOptions#coordinatorAddresses}
 */
public record CoordinatorOptions(NodeOptions node, int index) {
  public CoordinatorOptions {
    if (index < 0 || index >= node.coordinatorAddresses().size()) {
      throw new IllegalArgumentException(
          "coordinator index " + index + " is not an index of " + node.coordinatorAddresses());
    }
  }
}
