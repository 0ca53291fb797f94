package dev.braid.benchmarks.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.KeyPath;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EventPathTest {
  private static final EventPath PATH =
      new EventPath("source-2", new KeyPath("owner", List.of("a", "b", "c", "d"), "sink"));

  @Test
  void anEventPassesItsOwnSourceAndItsOwner() {
    assertThat(PATH.getProbabilityOfPassing(Set.of("source-2"), Channel.HTTP)).isEqualTo(1);
    assertThat(PATH.getProbabilityOfPassing(Set.of("owner", "a"), Channel.HTTP)).isEqualTo(1);
    assertThat(PATH.getProbabilityOfPassing(Set.of("source-3"), Channel.HTTP)).isZero();
  }

  @Test
  void theSinkIsOnThePathOfTheTopicOnly() {
    assertThat(PATH.getProbabilityOfPassing(Set.of("sink"), Channel.TOPIC)).isEqualTo(1);
    assertThat(PATH.getProbabilityOfPassing(Set.of("sink"), Channel.HTTP)).isZero();
  }

  @Test
  void aPartialTaskGetsItsShareOfASplitKey() {
    assertThat(PATH.getProbabilityOfPassing(Set.of("b"), Channel.HTTP)).isEqualTo(0.25);
  }
}
