package dev.braid.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSettingsTest {
  private static final String SERVERS = "bootstrap.servers = k0:1, K1:1 \r\n";
  private static final String SASL = "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"k0:1 | true", "k1:1, k0:1 | true", "k0:2 | false", "k0:1,other:1 | false"})
  void settingsApplyOnlyIfTheyListEveryServerOfAJob(String servers, boolean isApplied) {
    KafkaSettings settings = KafkaSettings.parse(SERVERS + "client.id=listed", "file");
    assertThat(KafkaSettings.select(List.of(settings), servers))
        .isSameAs(isApplied ? settings : KafkaSettings.PLAINTEXT);
  }

  @Test
  void settingsNeedTheirServers() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KafkaSettings.parse(SASL, "file"))
        .withMessageContaining("file needs bootstrap.servers");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          acks=0                                            | the key 'acks'
          ssl.truststore.pasword=hidden-1                   | the key 'ssl.truststore.pasword'
          hidden-1";                                        | a line that is no setting
          sasl.jaas.config=Module required password hidden; | sasl.jaas.config must have the form
          sasl.jaas.config=Module required key="hidden";    | No LoginModule found for Module
          security.protocol=TLS                             | security.protocol
          """)
  void mistakeIsRefusedWithoutShowingASecret(String line, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KafkaSettings.parse(SERVERS + SASL + line, "file"))
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("hidden");
  }
}
