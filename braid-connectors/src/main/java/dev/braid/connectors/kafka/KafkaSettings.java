package dev.braid.connectors.kafka;

import dev.braid.connectors.registry.RegistryClient;
import dev.braid.connectors.registry.RegistryCredentials;
import java.io.IOException;
import java.io.StringReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * The security settings for one Kafka cluster, under Kafka's own names. Only a node's operator
 * supplies them, because they can name classes and files. They apply only to the bootstrap servers
 * that they list, so a job cannot have credentials sent to a host of its choice.
 */
public final class KafkaSettings {
  /** For the brokers that no settings list. */
  static final KafkaSettings PLAINTEXT = new KafkaSettings(Set.of(), Map.of(), null);

  private static final Pattern SECURITY_KEY =
      Pattern.compile("(ssl|sasl|security)\\..+|client\\.id");

  /** Any other key may be part of a password whose line is broken, and is not shown. */
  private static final Pattern PRINTABLE_KEY =
      Pattern.compile("acks|retries|[a-z]+(\\.[a-z0-9]+)+");

  private final Set<String> bootstrapServers;
  private final Map<String, String> properties;
  private final @Nullable RegistryCredentials registryCredentials;

  private KafkaSettings(
      Set<String> bootstrapServers,
      Map<String, String> properties,
      @Nullable RegistryCredentials registryCredentials) {
    this.registryCredentials = registryCredentials;
    this.bootstrapServers = bootstrapServers;
    this.properties = Map.copyOf(properties);
  }

  /**
   * Parses client properties, and loads the key stores and login modules that they name.
   *
   * @param origin the file that {@code text} is from
   * @throws IllegalArgumentException with a message that holds no secret
   */
  public static KafkaSettings parse(String text, String origin) {
    Map<String, String> properties = loadProperties(text, origin);
    String servers = properties.remove(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
    if (servers == null || servers.isBlank()) {
      throw new IllegalArgumentException(
          origin + " needs bootstrap.servers, the brokers that may receive its credentials");
    }
    RegistryCredentials credentials = RegistryCredentials.extractCredentials(properties, origin);
    for (String key : properties.keySet()) {
      if (!isSecurityKey(key)) {
        throw new IllegalArgumentException(
            "%s has %s, but may hold only bootstrap.servers, client.id, config.providers and Kafka's security.*, ssl.* and sasl.* settings, or a registry's schema.registry.url and basic.auth.user.info"
                .formatted(
                    origin,
                    PRINTABLE_KEY.matcher(key).matches()
                        ? "the key '" + key + "'"
                        : "a line that is no setting"));
      }
    }
    checkProperties(properties, origin);
    return new KafkaSettings(splitServers(servers), properties, credentials);
  }

  /** Returns the first of {@code candidates} that lists all of a job's {@code bootstrapServers}. */
  static KafkaSettings select(List<KafkaSettings> candidates, String bootstrapServers) {
    Set<String> servers = splitServers(bootstrapServers);
    return candidates.stream()
        .filter(settings -> settings.bootstrapServers.containsAll(servers))
        .findFirst()
        .orElse(PLAINTEXT);
  }

  /** Returns a client with the registry credentials that any of {@code settings} has. */
  public static RegistryClient createRegistryClient(List<KafkaSettings> settings) {
    return new RegistryClient(
        settings.stream().flatMap(each -> Stream.ofNullable(each.registryCredentials)).toList());
  }

  Map<String, String> getProperties() {
    return properties;
  }

  private static Map<String, String> loadProperties(String text, String origin) {
    Properties loaded = new Properties();
    try {
      loaded.load(new StringReader(text));
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException(origin + " is no properties file: " + e.getMessage(), e);
    }
    Map<String, String> properties = new HashMap<>();
    loaded.stringPropertyNames().forEach(key -> properties.put(key, loaded.getProperty(key)));
    return properties;
  }

  private static boolean isSecurityKey(String key) {
    return key.startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG)
        || (SECURITY_KEY.matcher(key).matches() && AdminClientConfig.configNames().contains(key));
  }

  private static void checkProperties(Map<String, String> properties, String origin) {
    try {
      AbstractConfig config =
          new AbstractConfig(AdminClientConfig.configDef(), properties, /* doLog= */ false);
      if (properties.containsKey(SaslConfigs.SASL_JAAS_CONFIG) && !isJaasValid(config)) {
        throw new IllegalArgumentException(
            "sasl.jaas.config must have the form: CLASS required name=\"value\" ... ;");
      }
      ClientUtils.createChannelBuilder(config, Time.SYSTEM, new LogContext()).close();
    } catch (KafkaException | IllegalArgumentException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IllegalArgumentException(origin + ": " + cause.getMessage(), e);
    }
  }

  /** Discards the parser's exception, whose message quotes parts of the password. */
  private static boolean isJaasValid(AbstractConfig config) {
    try {
      JaasContext.loadClientContext(config.values());
      return true;
    } catch (KafkaException | IllegalArgumentException malformed) {
      return false;
    }
  }

  private static Set<String> splitServers(String servers) {
    return Arrays.stream(servers.split(",", -1))
        .map(server -> server.strip().toLowerCase(Locale.ROOT))
        .collect(Collectors.toUnmodifiableSet());
  }
}
