package dev.braid.cli.run;

import dev.braid.cli.CommandException;
import dev.braid.cli.job.JobFileOptions;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid run}. */
@Command(
    name = "run",
    description = "Runs a job on a JSON Lines file, without Kafka, and prints the final rows.")
public final class RunCommand implements Callable<Integer> {
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int MAX_THREAD_COUNT = 8;

  @Spec private CommandSpec command;
  @Mixin private JobFileOptions jobFile;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "FILE",
      description = "One JSON object on each line, in UTF-8. - is standard input.")
  private String inputPath;

  @Override
  public Integer call() throws InterruptedException {
    LocalRun run = new LocalRun(jobFile.compileLocalJob());
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    try (InputStream input = inputPath.equals("-") ? System.in : new FileInputStream(inputPath)) {
      run.evaluateInput(new ChunkReader(input, BLOCK_BYTES), threadCount);
    } catch (IOException exception) {
      throw new CommandException("cannot read the input " + exception.getMessage(), exception);
    } catch (ExecutionException exception) {
      String reason =
          exception.getCause() instanceof IOException failure
              ? failure.getMessage()
              : String.valueOf(exception.getCause());
      throw new CommandException(
          "cannot process the input " + inputPath + ": " + reason, exception);
    }
    PrintWriter output = command.commandLine().getOut();
    run.printResults(output, command.commandLine().getErr());
    if (output.checkError()) {
      throw new CommandException("cannot write all rows to standard output");
    }
    return ExitCode.OK;
  }
}
