package dev.braid.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.security.TestSecrets;
import java.io.IOException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter is a cluster secret. A peer proves its first one, and an empty entry has none. */
@Timeout(60)
class TransportAuthenticationTest {
  @ParameterizedTest
  @CsvSource({"a, ab", "ab, ba", "ba, b"})
  void peersInAdjacentStepsOfARotationExchangePackets(String first, String second)
      throws Exception {
    try (TestPeer dialer = startPeer(first);
        TestPeer acceptor = startPeer(second)) {
      assertThat(dialer.sendUntilEvent(acceptor, 1, acceptor.received).stream()).isEqualTo(1);
      assertThat(acceptor.sendUntilEvent(dialer, 2, dialer.received).stream()).isEqualTo(2);
    }
  }

  /** In the last two cases only one side distrusts the other. */
  @ParameterizedTest
  @CsvSource({"a, b", "a,", ", a", "ba, a", "a, ba"})
  void peerThatProvesNoAcceptedSecretGetsNoConnection(String first, String second)
      throws Exception {
    try (TestPeer dialer = startPeer(first);
        TestPeer acceptor = startPeer(second)) {
      dialer.sendUntilDropped(acceptor);
      assertThat(acceptor.received).isEmpty();
      assertThat(acceptor.transport.getCounters().openedConnections().sum()).isZero();
      assertThat(dialer.transport.getCounters().openedConnections().sum()).isZero();
    }
  }

  private static TestPeer startPeer(String secrets) throws IOException {
    return new TestPeer("cluster", 0, secrets == null ? null : TestSecrets.createTls(secrets));
  }
}
