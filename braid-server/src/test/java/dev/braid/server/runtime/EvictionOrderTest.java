package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EvictionOrderTest {
  private final EvictionOrder<String> order = new EvictionOrder<>();

  @Test
  void largestClientOfTheLargestCategoryLosesItsLeastRecentlyUsedConnection() {
    List.of("n1", "n2", "n3", "n4").forEach(name -> order.addConnection(name, "node", "n"));
    List.of("a1", "a2").forEach(name -> order.addConnection(name, "read", "a"));
    List.of("b1", "b2", "b3").forEach(name -> order.addConnection(name, "read", "b"));
    order.moveConnection("b1", "read");

    assertThat(order.pollConnection(1)).isEqualTo("b2");
  }

  @Test
  void onlyHandshakesBeyondTheirShareGoFirst() {
    List.of("r1", "r2", "r3", "r4").forEach(name -> order.addConnection(name, "read", "a"));
    List.of("u1", "u2")
        .forEach(name -> order.addConnection(name, EvictionOrder.UNAUTHENTICATED, "a"));
    order.addConnection("r4", EvictionOrder.HALF_CLOSED, "a");

    assertThat(List.of(order.pollConnection(1), order.pollConnection(1), order.pollConnection(1)))
        .containsExactly("r4", "u1", "r1");
  }

  @Test
  void removedConnectionDoesNotReturnAtItsNextUse() {
    order.addConnection("r1", "read", "a");
    order.removeConnection("r1");
    order.moveConnection("r1", "read");

    assertThat(order.pollConnection(1)).isNull();
  }
}
