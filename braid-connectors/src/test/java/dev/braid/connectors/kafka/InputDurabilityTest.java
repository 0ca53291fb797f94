package dev.braid.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputDurabilityTest {
  @ParameterizedTest
  @CsvSource({
    "1, false, -1,      k0 k1,               one replica",
    "1, false, -1,      10.0.0.1 10.0.0.2,   one replica",
    "3, false, 1799999, k0 k1 k2,            retention.ms=1799999",
    "1, false, 0,       localhost,           retention.ms=0",
    "2, false, 1800000, k0 k1 k2,",
    "1, true,  -1,      k0 k1 k2,",
    "1, false, -1,      k0,",
    "1, false, -1,      k0 k0 k0,",
    "1, false, -1,      127.0.0.1 127.0.0.2,"
  })
  void topicIsRefusedIfOneFaultLosesNeededRecords(
      int replicaCount, boolean isFlushed, long retentionMillis, String hosts, String expected) {
    InputDurability durability =
        new InputDurability(
            "events",
            new Replication(replicaCount, 1),
            isFlushed,
            retentionMillis,
            List.of(hosts.split(" ")));

    Throwable refusal = catchThrowable(durability::checkSettings);

    if (expected == null) {
      assertThat(refusal).isNull();
    } else {
      assertThat(refusal).isInstanceOf(TopicException.class).hasMessageContaining(expected);
    }
  }
}
