package dev.braid.core.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class InputTopicTest {
  @Test
  void repairCannotReturnToAFormerTopic() {
    InputTopic topic =
        new InputTopic("first", List.of(0L))
            .withClusterId("cluster")
            .withTopicId("second")
            .withTopicId("third");

    assertThat(topic.withTopicId("third").clusterId()).isEqualTo("cluster");
    assertThatThrownBy(() -> topic.withTopicId("first")).hasMessageContaining("twice");
  }
}
