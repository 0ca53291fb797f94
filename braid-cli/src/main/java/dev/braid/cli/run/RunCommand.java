package dev.braid.cli.run;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.cli.CommandException;
import dev.braid.cli.Progress;
import dev.braid.cli.job.JobFileOptions;
import dev.braid.connectors.function.FunctionDirectory;
import dev.braid.core.plan.JobPlan;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid run}. */
@Command(
    name = "run",
    description =
        "Runs a job on a JSON Lines or Avro file, without Kafka, and prints the final rows.")
public final class RunCommand implements Callable<Integer> {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long HEAP_BYTES_PER_THREAD = 24 << 20;

  /** A table may take twice its rows' size, and three times while it grows. */
  private static final long ROW_MEMORY_BYTES = HEAP_BYTES / 5;

  @Spec private CommandSpec command;
  @Mixin private JobFileOptions jobFile;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "FILE",
      description =
          "One JSON object on each line, in UTF-8, or an Avro container file. - is standard input.")
  private String inputPath;

  @Option(
      names = "--function-directory",
      paramLabel = "PATH",
      description = "The jars that CREATE FUNCTION can use. Default: none.")
  private @Nullable Path functionDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = command.commandLine().getOut();
    JobPlan plan = jobFile.compileLocalJob(new FunctionDirectory(functionDirectory));
    try (InputStream input = openInput()) {
      runJob(plan, input, output);
    }
    if (output.checkError()) {
      throw new CommandException("cannot write all rows to standard output");
    }
    return ExitCode.OK;
  }

  private InputStream openInput() {
    try {
      return inputPath.equals("-") ? System.in : new FileInputStream(inputPath);
    } catch (IOException exception) {
      throw createReadFailure(exception);
    }
  }

  /** The file decides the format, so a job that reads Avro can be tried on a few lines of JSON. */
  private void runJob(JobPlan plan, InputStream input, PrintWriter output)
      throws IOException, InterruptedException {
    RunInput chunks = openChunks(input);
    boolean isAvro = chunks instanceof AvroFileReader;
    JobPlan filePlan =
        new JobPlan(
            plan.source().withSchemaRegistryUrl(isAvro ? "" : null),
            plan.views(),
            plan.sinks(),
            plan.checkedViews(),
            plan.rankings());
    try (LocalRun run = new LocalRun(filePlan, ROW_MEMORY_BYTES)) {
      evaluateInput(run, chunks);
      Optional<String> refusal = run.findRefusal();
      if (refusal.isPresent()) {
        throw new CommandException("in the input " + inputPath + ", " + refusal.get());
      }
      run.printResults(output, command.commandLine().getErr());
      if (run.hasRejectedEverything()) {
        throw new CommandException(
            "every record of the input "
                + inputPath
                + " was rejected; "
                + (isAvro
                    ? "its Avro schema must fit the source"
                    : "each line must hold one JSON object that fits the source, and end in LF or CRLF"));
      }
    } catch (PermanentFailureException failure) {
      throw new CommandException(String.valueOf(failure.getMessage()), failure);
    }
  }

  private RunInput openChunks(InputStream input) {
    try {
      // FileInputStream.readNBytes(int) seeks, which a pipe does not permit.
      byte[] buffer = new byte[AvroFileReader.MAGIC_LENGTH];
      byte[] firstBytes = Arrays.copyOf(buffer, input.readNBytes(buffer, 0, buffer.length));
      return AvroFileReader.isMagic(firstBytes)
          ? new AvroFileReader(input, createProgressListener())
          : new ChunkReader(firstBytes, input, createProgressListener());
    } catch (IOException exception) {
      throw createReadFailure(exception);
    }
  }

  private static CommandException createReadFailure(IOException exception) {
    return new CommandException("cannot read the input " + exception.getMessage(), exception);
  }

  private void evaluateInput(LocalRun run, RunInput chunks) throws InterruptedException {
    int threadCount =
        (int)
            Math.min(
                1 + HEAP_BYTES / HEAP_BYTES_PER_THREAD, Runtime.getRuntime().availableProcessors());
    try {
      run.evaluateInput(chunks, threadCount);
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause();
      String reason =
          cause instanceof IOException || cause instanceof PermanentFailureException
              ? cause.getMessage()
              : String.valueOf(cause);
      throw new CommandException(
          "cannot process the input " + inputPath + ": " + reason, exception);
    }
  }

  private LongConsumer createProgressListener() {
    Progress progress = new Progress(command.commandLine().getErr());
    return byteCount -> progress.maybePrint(() -> "Read " + byteCount / 1_000_000 + " MB");
  }
}
