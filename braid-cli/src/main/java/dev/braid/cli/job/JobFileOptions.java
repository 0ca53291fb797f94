package dev.braid.cli.job;

import dev.braid.cli.CommandException;
import dev.braid.cli.TextFiles;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.plan.JobPlan;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.sql.MissingLibraryException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A job file and the values of its parameters. */
public final class JobFileOptions {
  @Parameters(index = "0", paramLabel = "JOB.sql", description = "The job file.")
  private Path path;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Fills $${NAME} in the job file. Repeatable.")
  private Map<String, String> parameters = new LinkedHashMap<>();

  /** Kept because the file may be a pipe, which can be read only once. */
  private @Nullable String text;

  public Path getPath() {
    return path;
  }

  public String getText() {
    if (text == null) {
      text = TextFiles.readText(path, "job file");
    }
    return text;
  }

  /** Returns {@code defaultParameters}, overridden by {@code --set}. */
  public Map<String, String> mergeParameters(Map<String, String> defaultParameters) {
    Map<String, String> merged = new LinkedHashMap<>(defaultParameters);
    merged.putAll(parameters);
    return merged;
  }

  /** Returns the names of {@code --set} that the file does not mention. */
  List<String> listUnusedParameters() {
    return parameters.keySet().stream()
        .filter(name -> !getText().contains("${" + name + "}"))
        .toList();
  }

  /** Compiles the file, and reports a mistake as {@code FILE:line:column: cause}. */
  public void checkJob(Map<String, String> defaultParameters) {
    try {
      JobCompiler.checkJob(getText(), mergeParameters(defaultParameters));
    } catch (MissingLibraryException e) {
      // Only the cluster has the jars, so it checks the rest of the file.
    } catch (JobFileException e) {
      throw describeMistake(e);
    }
  }

  /** Compiles the file to run without Kafka, so that the Kafka options need no values. */
  public JobPlan compileLocalJob(FunctionLibrary functions) {
    try {
      return JobCompiler.compileLocalJob(getText(), parameters, functions);
    } catch (JobFileException e) {
      throw describeMistake(e);
    }
  }

  private CommandException describeMistake(JobFileException e) {
    return new CommandException(
        "%s:%d:%d: %s".formatted(path, e.getLine(), e.getColumn(), e.getReason()), e);
  }
}
