package dev.braid.connectors.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

/** {@link InetAddress#toString} shows a host name only if no lookup is needed for it. */
class AddressResolverTest {
  @Test
  void literalAddressIsItsOwnHostName() {
    assertThat(resolveLoopbackLiteral(false)).hasToString("127.0.0.1/127.0.0.1");
  }

  @Test
  void reverseNameForKerberosIsResolvedInAdvance() throws UnknownHostException {
    String reverseName = InetAddress.getByAddress(new byte[] {127, 0, 0, 1}).getHostName();

    assertThat(resolveLoopbackLiteral(true)).hasToString(reverseName + "/127.0.0.1");
  }

  private static InetAddress resolveLoopbackLiteral(boolean needsReverseNames) {
    AddressResolver resolver = new AddressResolver(InetAddress::getAllByName, needsReverseNames);
    try {
      return resolver.lookUpHost("127.0.0.1").join().get(0);
    } finally {
      resolver.close();
    }
  }
}
