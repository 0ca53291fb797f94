package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * One PostgreSQL server, version 14 or later, for a test class. Without the programs the class is
 * left out with a message, or fails if {@code BRAID_REQUIRE_POSTGRES} is set.
 */
final class TestPostgres implements ExecutionCondition, BeforeAllCallback, AfterAllCallback {
  /** PostgreSQL refuses to run as root. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private Path directory;
  private Connection connection;

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    if (findPrograms().isPresent() || System.getenv("BRAID_REQUIRE_POSTGRES") != null) {
      return ConditionEvaluationResult.enabled("PostgreSQL is installed or required");
    }
    String reason =
        "NOT TESTED: %s needs PostgreSQL's initdb and pg_ctl, on PATH or in /usr/lib/postgresql."
            .formatted(context.getRequiredTestClass().getSimpleName());
    // Maven redirects System.err to a file.
    new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8).println(reason);
    return ConditionEvaluationResult.disabled(reason);
  }

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    directory = Files.createTempDirectory("braid-postgres");
    String password = UUID.randomUUID().toString();
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    if (IS_ROOT) {
      var owner =
          directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
      Files.setOwner(directory, owner);
      Files.setOwner(passwordFile, owner);
    }
    // The C collation orders text by code point.
    runProgram(
        "initdb",
        "--no-sync",
        "--username=braid",
        "--auth=scram-sha-256",
        "--pwfile=password",
        "--encoding=UTF8",
        "--locale=C",
        "--lc-ctype=C.UTF-8");
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    runProgram(
        "pg_ctl",
        "start",
        "--wait",
        "--log=log",
        "--options=-F -h 127.0.0.1 -k '' -c jit=off -p " + port);
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres", "braid", password);
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    if (connection != null) {
      connection.close();
    }
    if (Files.exists(directory.resolve("data/postmaster.pid"))) {
      runProgram("pg_ctl", "stop", "--wait", "--mode=immediate");
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  Connection getConnection() {
    return connection;
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(findPrograms().orElseThrow().resolve(name).toString());
    command.add("--pgdata=data");
    command.addAll(List.of(arguments));
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(() -> command + ": " + contentOf(output.toFile())).isZero();
  }

  private static Optional<Path> findPrograms() {
    File[] versions = new File("/usr/lib/postgresql").listFiles();
    return Stream.concat(
            Stream.ofNullable(versions)
                .flatMap(Stream::of)
                .sorted(Comparator.reverseOrder())
                .map(version -> version.toPath().resolve("bin")),
            Stream.of(System.getenv("PATH").split(File.pathSeparator, -1)).map(Path::of))
        .filter(candidate -> Files.isExecutable(candidate.resolve("initdb")))
        .findFirst();
  }
}
