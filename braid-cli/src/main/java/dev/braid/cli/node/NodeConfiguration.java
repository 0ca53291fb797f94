package dev.braid.cli.node;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.braid.cli.CommandException;
import dev.braid.cli.SecretSource;
import dev.braid.cli.TextFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.Stack;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Adds the options that a node's command line lacks, from {@code BRAID_*} variables and then from
 * the TOML file of {@code --config}. So every option has all three forms, and one validation.
 */
final class NodeConfiguration implements IParameterPreprocessor {
  private static final String CONFIG_KEY = "config";
  private static final String FILE_SUFFIX = "-file";

  private final Map<String, String> environment;

  NodeConfiguration() {
    this(System.getenv());
  }

  NodeConfiguration(Map<String, String> environment) {
    this.environment = environment;
  }

  @Override
  @SuppressWarnings("JdkObsolete") // The interface requires a Stack.
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec unused, Map<String, Object> info) {
    List<String> given = new ArrayList<>();
    arguments.forEach(argument -> given.add(0, argument));
    try {
      listAddedArguments(given, command).forEach(added -> arguments.add(0, added));
    } catch (CommandException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    return false;
  }

  List<String> listAddedArguments(List<String> given, CommandSpec command) {
    String path = findArgument(given, CONFIG_KEY);
    path = path != null ? path : findVariable(CONFIG_KEY);
    JsonNode file = path == null ? MissingNode.getInstance() : readFile(Path.of(path));
    List<String> added = new ArrayList<>();
    for (String key : listKeys(command)) {
      if (findArgument(given, key) != null || given.contains("--no-" + key)) {
        continue;
      }
      String variable = findVariable(key);
      if (variable != null) {
        added.add("--" + key + "=" + variable);
      } else if (file.has(key) && !isSecretInEnvironment(key)) {
        for (JsonNode value : listValues(file.get(key))) {
          added.add("--" + key + "=" + value.asText());
        }
      }
    }
    return added;
  }

  /** {@code BRAID_ADMIN_TOKEN}, for one, overrides the key {@code admin-token-file}. */
  private boolean isSecretInEnvironment(String key) {
    return key.endsWith(FILE_SUFFIX)
        && findVariable(key.substring(0, key.length() - FILE_SUFFIX.length())) != null;
  }

  private @Nullable String findVariable(String key) {
    return SecretSource.findVariable(
        environment, "BRAID_" + key.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  private static @Nullable String findArgument(List<String> arguments, String key) {
    String option = "--" + key;
    for (int index = 0; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (argument.equals(option)) {
        return index + 1 < arguments.size() ? arguments.get(index + 1) : "";
      }
      if (argument.startsWith(option + "=")) {
        return argument.substring(option.length() + 1);
      }
    }
    return null;
  }

  /** Workers and coordinators may share a file, so it may have the keys of both. */
  private static JsonNode readFile(Path path) {
    JsonNode file;
    try {
      file = new TomlMapper().readTree(TextFiles.readText(path, "configuration file"));
    } catch (JsonProcessingException e) {
      throw new CommandException(
          "%s:%d: invalid TOML: %s. Lines have the form key = \"text\""
              .formatted(path, e.getLocation().getLineNr(), e.getOriginalMessage()),
          e);
    }
    Set<String> keys = listKeys(CommandSpec.forAnnotatedObject(new WorkerCommand()));
    keys.addAll(listKeys(CommandSpec.forAnnotatedObject(new CoordinatorCommand())));
    for (Map.Entry<String, JsonNode> entry : file.properties()) {
      if (!keys.contains(entry.getKey())) {
        throw new CommandException(
            "%s has the unknown key '%s'. The keys are %s".formatted(path, entry.getKey(), keys));
      }
      for (JsonNode value : listValues(entry.getValue())) {
        if (value.isContainerNode()) {
          throw new CommandException(
              "%s: '%s' must be a value or an array of values".formatted(path, entry.getKey()));
        }
      }
    }
    return file;
  }

  private static Iterable<JsonNode> listValues(JsonNode value) {
    return value.isArray() ? value : List.of(value);
  }

  private static Set<String> listKeys(CommandSpec command) {
    Set<String> keys = new TreeSet<>();
    for (OptionSpec option : command.options()) {
      if (!option.usageHelp() && !option.versionHelp()) {
        keys.add(option.longestName().substring("--".length()));
      }
    }
    keys.remove(CONFIG_KEY);
    return keys;
  }
}
