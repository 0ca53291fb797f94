package dev.braid.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/**
 * Shows that removing a rule from the production code is caught. Each line of {@code mutants.csv}
 * edits one class, which is compiled and put first on the class path of a new JVM. That JVM runs
 * seeds or a class of scripted tests, and must fail.
 *
 * <p>It takes minutes and quotes production code, so it runs only with {@code -Dtest=MutantCheck}.
 */
class MutantCheck {
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String MAX_SEED_COUNT = "5000";

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/mutants.csv", delimiter = '~')
  void removingARuleIsCaught(
      String name,
      String detector,
      String className,
      String original,
      String replacement,
      @TempDir Path directory)
      throws IOException, InterruptedException {
    compileMutant(className, original, replacement, directory);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+UseSerialGC", "-cp", directory + File.pathSeparator + CLASS_PATH));
    command.addAll(
        detector.equals("seeds")
            ? List.of(SimulateCommand.class.getName(), "--threads", "2", "--seeds", MAX_SEED_COUNT)
            : List.of(MutantCheck.class.getName(), detector));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (BufferedReader output = process.inputReader(UTF_8)) {
      Optional<String> failure =
          output
              .lines()
              .filter(line -> line.matches("(seed \\d+|failed test \\S+): .*"))
              .findFirst();
      assertThat(failure).as("a failure of %s under %s", detector, name).isPresent();
      System.out.println(name + ": " + failure.get());
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Runs the test class with the simple name {@code arguments[0]}, and prints its failures. */
  public static void main(String[] arguments) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    String className = MutantCheck.class.getPackageName() + "." + arguments[0];
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.selectClass(className))
                .build(),
            listener);
    for (var failure : listener.getSummary().getFailures()) {
      String testName = failure.getTestIdentifier().getLegacyReportingName();
      System.out.println("failed test " + testName + ": " + failure.getException());
    }
  }

  /** Replaces the only occurrence of {@code original}, ignoring line breaks and indentation. */
  private static void compileMutant(
      String className, String original, String replacement, Path directory) throws IOException {
    String module = "braid-" + className.substring(0, className.indexOf('/'));
    Path source = Path.of("..", module, "src/main/java/dev/braid", className + ".java");
    String regex =
        Pattern.compile("\\w+|\\S")
            .matcher(original)
            .results()
            .map(token -> Pattern.quote(token.group()))
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(regex).matcher(Files.readString(source));
    assertThat(matcher.results().count()).as("occurrences of '%s' in %s", original, source).isOne();
    Path mutant = directory.resolve(source.getFileName());
    Files.writeString(mutant, matcher.replaceFirst(Matcher.quoteReplacement(replacement)));
    String[] options = {
      "-proc:none", "-cp", CLASS_PATH, "-d", directory.toString(), mutant.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options)).isZero();
  }
}
