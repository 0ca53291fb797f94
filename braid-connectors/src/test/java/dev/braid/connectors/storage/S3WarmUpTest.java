package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class S3WarmUpTest {
  @Test
  void sdkAcceptsEveryInMemoryReply() throws IOException {
    assertThat(S3WarmUp.runRequests(8)).isEqualTo(8);
  }
}
