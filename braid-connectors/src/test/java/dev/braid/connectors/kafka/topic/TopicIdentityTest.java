package dev.braid.connectors.kafka.topic;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.PermanentFailureException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class TopicIdentityTest {
  private static final long PERIOD_NANOS = TopicIdentity.DENIAL_PERIOD.toNanos();
  private static final Uuid ID = new Uuid(1, 2);
  private static final MetadataResponseTopic RECREATED =
      new MetadataResponseTopic().setTopicId(new Uuid(3, 4));

  private final TopicIdentity identity = new TopicIdentity(new TopicReference("", "events", ID));

  @Test
  void anotherIdIsPermanentOnlyAfterTheDenialPeriod() {
    assertFailure(RECREATED, 0, RetriableException.class);
    assertFailure(RECREATED, PERIOD_NANOS - 1, RetriableException.class);
    assertFailure(RECREATED, PERIOD_NANOS, PermanentFailureException.class);
  }

  @Test
  void aConfirmationRestartsTheDenialPeriod() {
    MetadataResponseTopic unknown = createError(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertFailure(unknown, 0, RetriableException.class);
    identity.checkMetadata(new MetadataResponseTopic().setTopicId(ID), 1);

    assertFailure(unknown, 2 * PERIOD_NANOS, RetriableException.class);
  }

  @Test
  void aMissingPermissionIsNotADenial() {
    MetadataResponseTopic refused = createError(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertFailure(refused, 0, TopicAuthorizationException.class);
    assertFailure(refused, 2 * PERIOD_NANOS, TopicAuthorizationException.class);
  }

  private static MetadataResponseTopic createError(Errors error) {
    return new MetadataResponseTopic().setErrorCode(error.code());
  }

  private void assertFailure(MetadataResponseTopic metadata, long nowNanos, Class<?> expectedType) {
    assertThatThrownBy(() -> identity.checkMetadata(metadata, nowNanos)).isInstanceOf(expectedType);
  }
}
