package dev.braid.cli.job;

import dev.braid.cli.CommandException;
import dev.braid.core.plan.JobPlan;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A job file and the values of its parameters. */
public final class JobFileOptions {
  private static final int MAX_FILE_BYTES = 1 << 20;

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
      text = readText();
    }
    return text;
  }

  /** Returns {@code defaultParameters}, overridden by {@code --set}. */
  public Map<String, String> mergeParameters(Map<String, String> defaultParameters) {
    Map<String, String> merged = new LinkedHashMap<>(defaultParameters);
    merged.putAll(parameters);
    return merged;
  }

  /** Compiles the file, and reports a mistake as {@code FILE:line:column: cause}. */
  public JobPlan compileJob(Map<String, String> defaultParameters) {
    try {
      return JobCompiler.compileJob(getText(), mergeParameters(defaultParameters));
    } catch (JobFileException e) {
      throw describeMistake(e);
    }
  }

  /** Compiles the file to run without Kafka, so that the Kafka options need no values. */
  public JobPlan compileLocalJob() {
    try {
      return JobCompiler.compileLocalJob(getText(), parameters);
    } catch (JobFileException e) {
      throw describeMistake(e);
    }
  }

  private CommandException describeMistake(JobFileException e) {
    return new CommandException(
        "%s:%d:%d: %s".formatted(path, e.getLine(), e.getColumn(), e.getReason()), e);
  }

  private String readText() {
    try (InputStream input = Files.newInputStream(path)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new CommandException(
            "the job file " + path + " is larger than " + MAX_FILE_BYTES + " bytes");
      }
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (NoSuchFileException e) {
      throw new CommandException("the job file " + path + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new CommandException("the job file " + path + " is not valid UTF-8", e);
    } catch (IOException e) {
      throw new CommandException("cannot read the job file " + path + ": " + e, e);
    }
  }
}
