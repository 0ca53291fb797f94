package dev.braid.localkafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StartBrokerTest {
  @Test
  void selectsTheBrokerOfTheGivenHost() {
    KafkaBroker broker = StartBroker.parseArguments(List.of("kafka", "k1", "k0,k1,k2"));
    assertThat(broker.getAddress()).isEqualTo(new BrokerAddress("k1", 9092, 9093));
  }

  @Test
  void formatsANewDirectoryWithTheReleaseThatLosesNoMarkers() {
    KafkaBroker broker = StartBroker.parseArguments(List.of("kafka", "k0", "k0"));
    assertThat(broker.getInitialRelease()).isEqualTo(BrokerRelease.BUNDLED);
  }

  @Test
  void refusesAHostOutsideTheCluster() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StartBroker.parseArguments(List.of("kafka", "k3", "k0,k1")))
        .withMessage("HOST 'k3' is not in ALL_HOSTS [k0, k1]");
  }

  @Test
  void furtherArgumentsOverrideSettings() {
    assertThat(StartBroker.parseOverrides(List.of("kafka", "k0", "k0", "log.retention.ms=5")))
        .containsExactly(Map.entry("log.retention.ms", "5"));
  }

  @Test
  void refusesMissingArguments() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StartBroker.parseArguments(List.of("kafka")))
        .withMessageContaining("DIRECTORY HOST ALL_HOSTS");
  }
}
