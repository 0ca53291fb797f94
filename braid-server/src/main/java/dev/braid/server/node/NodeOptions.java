package dev.braid.server.node;

import dev.braid.connectors.kafka.KafkaSettings;
import dev.braid.server.security.SecuritySettings;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The options that workers and coordinators share.
 *
 * @param nodeAddress the listener for traffic between nodes
 * @param coordinatorAddresses the {@code host:port} of every coordinator's node traffic as this
 *     node dials it. A coordinator's list includes itself
 * @param dataDirectory is created and locked, and may be deleted between runs
 * @param functionDirectory holds the jars of user-defined functions; null if there are none
 * @param security null for a node without TLS and tokens, which may listen only on loopback
 * @param kafka the settings for the Kafka clusters that need TLS or SASL
 */
public record NodeOptions(
    String id,
    ListenAddress nodeAddress,
    ListenAddress httpAddress,
    List<String> coordinatorAddresses,
    URI storage,
    Path dataDirectory,
    @Nullable Path functionDirectory,
    @Nullable SecuritySettings security,
    List<KafkaSettings> kafka) {
  private static final Pattern LABEL = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  public NodeOptions {
    checkLabel("id", id);
    coordinatorAddresses = List.copyOf(coordinatorAddresses);
    coordinatorAddresses.forEach(address -> ListenAddress.parse(address, null));
    if (coordinatorAddresses.isEmpty()
        || Set.copyOf(coordinatorAddresses).size() != coordinatorAddresses.size()) {
      throw new IllegalArgumentException(
          "coordinator addresses " + coordinatorAddresses + " must be distinct, and at least one");
    }
  }

  static void checkLabel(String parameter, String value) {
    if (!LABEL.matcher(value).matches()) {
      throw new IllegalArgumentException(parameter + " '" + value + "' must match " + LABEL);
    }
  }
}
