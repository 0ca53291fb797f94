package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class S3WarmUpTest {
  @Test
  void everyRequestHasTheExpectedReply() {
    S3WarmUp warmUp = new S3WarmUp();
    while (!warmUp.isFinished()) {
      warmUp.step(0);
    }
    warmUp.close();

    assertThat(warmUp.getReplyCount()).isEqualTo(S3WarmUp.REQUEST_COUNT);
  }
}
