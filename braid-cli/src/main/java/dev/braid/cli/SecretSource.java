package dev.braid.cli;

import dev.braid.server.security.Secret;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A kind of secret. Its values come from a file or a variable, never from an argument. */
public enum SecretSource {
  CLUSTER_SECRET("BRAID_CLUSTER_SECRET"),
  ADMIN_TOKEN("BRAID_ADMIN_TOKEN"),
  READ_TOKEN("BRAID_READ_TOKEN"),
  CLIENT_TOKEN("BRAID_TOKEN");

  private final String variable;

  SecretSource(String variable) {
    this.variable = variable;
  }

  /** Returns whether a node that inherits this process's environment is secured. */
  public static boolean hasClusterSecret() {
    return !CLUSTER_SECRET.readSecrets(null, System.getenv()).isEmpty();
  }

  /** Returns the values in {@code file} or else in the environment, or none. */
  public List<Secret> readSecrets(@Nullable Path file, Map<String, String> environment) {
    String text = findVariable(environment, variable);
    String variablePath = findVariable(environment, variable + "_FILE");
    if (text != null && variablePath != null) {
      throw new CommandException("%1$s and %1$s_FILE are both set".formatted(variable));
    }
    Path path = file != null || variablePath == null ? file : Path.of(variablePath);
    try {
      if (path != null) {
        return Secret.parseList(TextFiles.readText(path, "secret file"), path.toString());
      }
      return text == null ? List.of() : Secret.parseList(text, variable);
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the variable's value, or null if it is missing or empty. */
  public static @Nullable String findVariable(Map<String, String> environment, String name) {
    String value = environment.get(name);
    return value == null || value.isEmpty() ? null : value;
  }
}
