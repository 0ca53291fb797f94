package dev.braid.simulation.mutation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The command behind {@code bin/braid-mutate}. Each mutation runs in a JVM of its own, which can be
 * killed if it loops or exhausts its heap.
 */
@Command(
    name = "braid-mutate",
    description =
        "Removes each protocol rule in turn, and fails unless a seed or a scripted test notices.",
    sortOptions = false)
final class MutateCommand implements Callable<Integer> {
  private static final int SEARCH_TIMEOUT_MINUTES = 30;
  private static final int MAX_MESSAGE_LENGTH = 200;

  @Parameters(
      paramLabel = "PREFIX",
      description = "Run only the mutations whose names start so, such as r7-.")
  private List<String> prefixes = List.of("");

  @Option(
      names = "--seeds",
      description = "Most seeds to try for a mutation (default: ${DEFAULT-VALUE}).")
  private long seedCount = 3000;

  @Option(
      names = "--threads",
      description = "Mutations at a time (default: one for each core, at most 8).")
  private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--update-hints",
      description = "Record what caught each mutation, for the next run.")
  private boolean updatesHints;

  @Option(names = "--project-directory", hidden = true, required = true)
  private Path projectDirectory;

  @Option(names = "--output-directory", hidden = true, required = true)
  private Path outputDirectory;

  @Option(names = "--help", usageHelp = true, description = "Print this help.")
  boolean isHelpRequested;

  private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);
  private final Map<String, String> hints = new ConcurrentHashMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new MutateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    MutationCatalogue catalogue = new MutationCatalogue(projectDirectory);
    List<Callable<Boolean>> checks =
        catalogue.readMutations().stream()
            .filter(mutation -> prefixes.stream().anyMatch(mutation.name()::startsWith))
            .<Callable<Boolean>>map(mutation -> () -> reportMutation(mutation))
            .toList();
    if (checks.isEmpty()) {
      throw new CommandLine.ParameterException(
          new CommandLine(this), "no mutation's name starts with one of " + prefixes);
    }
    hints.putAll(catalogue.readHints());
    // Scripted tests print their traces.
    System.setOut(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    int caughtCount = 0;
    for (Future<Boolean> isCaught : executor.invokeAll(checks)) {
      caughtCount += isCaught.get() ? 1 : 0;
    }
    executor.shutdown();
    if (updatesHints) {
      catalogue.writeHints(hints);
    }
    output.printf("%d of %d mutations were caught%n", caughtCount, checks.size());
    return caughtCount == checks.size() ? 0 : 1;
  }

  private boolean reportMutation(Mutation mutation) throws IOException, InterruptedException {
    try {
      List<String> result = runMutant(mutation);
      if (result.isEmpty()) {
        output.printf(
            "FAILED %s: it survived all scripts and %d seeds%n", mutation.name(), seedCount);
        return false;
      }
      String trialName = result.get(0);
      if (Trial.findTrial(trialName).orElseThrow().findFailure().isPresent()) {
        output.printf("FAILED %s: %s also fails without it%n", mutation.name(), trialName);
        return false;
      }
      hints.put(mutation.name(), trialName);
      String message = result.get(1);
      output.printf(
          "caught %s: %s: %s%n",
          mutation.name(),
          trialName,
          message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
      return true;
    } catch (IllegalStateException failure) {
      output.printf("FAILED %s: %s%n", mutation.name(), failure.getMessage());
      return false;
    }
  }

  /** Returns the lines that {@link MutantSearch} wrote. */
  private List<String> runMutant(Mutation mutation) throws IOException, InterruptedException {
    Path directory = Files.createDirectory(outputDirectory.resolve(mutation.name()));
    Path resultFile = directory.resolve("result");
    mutation.compileSources(projectDirectory, directory);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                directory + File.pathSeparator + System.getProperty("java.class.path"),
                MutantSearch.class.getName(),
                resultFile.toString(),
                Long.toString(seedCount),
                hints.getOrDefault(mutation.name(), new Trial.Seed(1).getName()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      if (!process.waitFor(SEARCH_TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
        throw new IllegalStateException("its JVM ran for " + SEARCH_TIMEOUT_MINUTES + " minutes");
      }
      if (process.exitValue() != 0) {
        throw new IllegalStateException("its JVM exited with code " + process.exitValue());
      }
      return Files.readAllLines(resultFile);
    } finally {
      process.destroyForcibly();
    }
  }
}
