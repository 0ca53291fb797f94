package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.placement.NodeInfo;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DuplicateIdDetectorTest {
  private final DuplicateIdDetector detector = new DuplicateIdDetector();
  private final NodeInfo holder = TestCluster.createNode("w1", "rack");
  private final NodeInfo second = new NodeInfo("w1", "other:7401", "rack", "http://other:7400");

  @Test
  void lastingRequestFromAnotherAddressIsNamedEveryTenSeconds() {
    assertThat(pollWarning(second, 9)).isEmpty();
    assertThat(pollWarning(second, 10).orElseThrow())
        .contains("other:7401", holder.address(), "id w1");
    assertThat(pollWarning(second, 19)).isEmpty();
    assertThat(pollWarning(second, 20)).isPresent();
  }

  @Test
  void restartAtTheSameAddressIsNoDuplicate() {
    assertThat(pollWarning(holder, 60)).isEmpty();
  }

  private Optional<String> pollWarning(NodeInfo joining, int seconds) {
    return detector.pollWarning(joining, holder, 0, TimeUnit.SECONDS.toNanos(seconds));
  }
}
