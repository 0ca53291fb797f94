package dev.braid.systemtests.storage;

import dev.braid.localminio.LocalMinio;
import dev.braid.systemtests.OmittedTests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * One MinIO server for a test class. Without the program the class is left out with a message, or
 * fails if {@code BRAID_REQUIRE_MINIO} is set.
 */
public final class TestMinio implements ExecutionCondition, BeforeAllCallback, AfterAllCallback {
  private LocalMinio server;

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    return OmittedTests.requirePrograms(context, "minio");
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    server = LocalMinio.startServer(Path.of("target"));
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    if (server != null) {
      server.close();
    }
  }

  /** Returns the options of {@code braid cluster up} that select this server as the store. */
  public String formatClusterOptions() {
    return "--storage s3://%s/prefix".formatted(LocalMinio.BUCKET)
        + server.listJvmOptions(server.getEndpoint()).stream()
            .map(option -> " --jvm-option=" + option)
            .collect(Collectors.joining());
  }

  public LocalMinio getServer() {
    return server;
  }
}
