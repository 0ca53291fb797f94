package dev.braid.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void tokenLimitAppliesToRequestsButNotToTheRepliesOfNodes() {
    byte[] json = Json.encodeValue(new int[1_500_000]);

    assertThat(Json.decodeValue(json, int[].class)).hasSize(1_500_000);
    assertThatThrownBy(() -> Json.parseObject(json)).hasMessageContaining("exceeds a limit");
  }
}
