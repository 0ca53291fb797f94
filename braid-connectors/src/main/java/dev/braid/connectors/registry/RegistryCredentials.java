package dev.braid.connectors.registry;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The user and password for one schema registry. They apply only to its URL, so a job cannot have
 * them sent to a host of its choice.
 */
public final class RegistryCredentials {
  private static final String URL_KEY = "schema.registry.url";
  private static final String USER_INFO_KEY = "basic.auth.user.info";
  private static final String SOURCE_KEY = "basic.auth.credentials.source";

  private final String url;
  private final String authorization;

  private RegistryCredentials(String url, String userInfo) {
    this.url = url;
    this.authorization =
        "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Removes the registry's settings from the client {@code properties} of the file {@code origin}.
   * Returns null if there are none.
   *
   * @throws IllegalArgumentException with a message that holds no secret
   */
  public static @Nullable RegistryCredentials extractCredentials(
      Map<String, String> properties, String origin) {
    String url = properties.remove(URL_KEY);
    String userInfo = properties.remove(USER_INFO_KEY);
    String source = properties.remove(SOURCE_KEY);
    if (source != null && !source.strip().equals("USER_INFO")) {
      throw new IllegalArgumentException(origin + ": " + SOURCE_KEY + " must be USER_INFO");
    }
    if (userInfo == null) {
      return null;
    }
    if (url == null || !userInfo.contains(":")) {
      throw new IllegalArgumentException(
          "%s: %s must be USER:PASSWORD, and needs %s, the registry that may receive it"
              .formatted(origin, USER_INFO_KEY, URL_KEY));
    }
    return new RegistryCredentials(url.strip().replaceAll("/+$", ""), userInfo.strip());
  }

  boolean appliesTo(String registryUrl) {
    return url.equals(registryUrl);
  }

  String getAuthorization() {
    return authorization;
  }
}
