package dev.braid.connectors.kafka.result;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.DeliveryProblem.Cause;
import java.util.Optional;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;

class WriterHealthTest {
  private final WriterHealth health = new WriterHealth("results");

  @Test
  void commitsThatKeepFailingAreReportedAlthoughEachInitializationSucceeds() {
    for (int second = 0; second <= 10; second++) {
      health.recordRequest(SECONDS.toNanos(second));
      health.recordFailure(new TopicAuthorizationException("no permission"));
      health.recordRequest(SECONDS.toNanos(second));
      health.recordInitialization(SECONDS.toNanos(second));
    }

    assertThat(findCause(10)).contains(Cause.KAFKA_REFUSED);
    assertThat(findCause(20)).as("once the sink has nothing to write").isEmpty();
  }

  @Test
  void slowCommitIsAttributedToAThrottleOnlyAfterOne() {
    health.recordRequest(0);
    assertThat(findCause(1)).isEmpty();
    assertThat(findCause(10)).contains(Cause.KAFKA_UNREACHABLE);

    health.recordUpload(/* wasThrottled= */ true, /* isSizeLimited= */ true);
    health.recordUpload(/* wasThrottled= */ false, /* isSizeLimited= */ true);
    assertThat(findCause(10)).contains(Cause.KAFKA_THROTTLED);

    health.recordCommit();
    assertThat(findCause(10)).isEmpty();
  }

  @Test
  void batchThatTakesManyTransactionsIsNoProblem() {
    health.recordRequest(0);
    health.recordTransaction(SECONDS.toNanos(29));

    assertThat(findCause(30)).isEmpty();
    assertThat(findCause(40)).contains(Cause.KAFKA_UNREACHABLE);
    assertThat(health.getTransactionCount()).isOne();
  }

  private Optional<Cause> findCause(int second) {
    return health.findProblem(SECONDS.toNanos(second)).map(DeliveryProblem::cause);
  }
}
