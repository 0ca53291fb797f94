package dev.braid.blackbox.scenario;

import dev.braid.blackbox.check.Findings;
import dev.braid.blackbox.check.Report;
import dev.braid.blackbox.cluster.Directories;
import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.cluster.TestCluster;
import dev.braid.blackbox.fault.FaultInjector;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.HistoryFiles;
import dev.braid.blackbox.record.Recorder;
import dev.braid.blackbox.record.RecorderSettings;
import dev.braid.blackbox.record.TrackedJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a local cluster, records it while a script injects faults, and checks the history. */
public final class LocalRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalRun.class);

  /** What happens between the warm-up and the final reads. An exception fails the run. */
  public interface Script {
    void runScript(LocalRun run) throws Exception;
  }

  final TestCluster cluster;
  final Recorder recorder;
  final Findings findings;
  private final FaultInjector injector;
  private final List<Consumer<History>> historyChecks = new ArrayList<>();
  private boolean expectsConvergence = true;

  private LocalRun(String name, TestCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
    findings = new Findings(name);
    injector = new FaultInjector(cluster, recorder);
  }

  /**
   * Leaves the history, the nodes' logs and the report in {@code directory}. Kafka's data and the
   * object store stay only after a safety violation.
   */
  public static Report executeRun(String name, RunSettings settings, Path directory, Script script)
      throws Exception {
    Path historyDirectory = directory.resolve("history");
    if (Files.exists(historyDirectory)) {
      throw new IllegalArgumentException("Directory " + directory + " already holds a run");
    }
    LOGGER.info("Starting {} in {}", name, directory);
    LocalRun run;
    try (TestCluster cluster = new TestCluster(directory, settings.cluster())) {
      cluster.startCluster();
      RecorderSettings recorderSettings =
          new RecorderSettings(
              new TrackedJob("blackbox", cluster.getBootstrapServers(), settings.features()),
              cluster.getWorkerUrls(),
              settings.partitionCount(),
              settings.parallelism(),
              settings.eventsPerSecond(),
              settings.seed(),
              RecorderSettings.DEFAULT_BATCH_TIMEOUT);
      run =
          new LocalRun(name, cluster, Recorder.startRecording(recorderSettings, historyDirectory));
      run.runScript(script);
      run.recorder.finishRecording(run.expectsConvergence);
    }
    History history = HistoryFiles.readHistory(historyDirectory, List.of());
    run.historyChecks.forEach(check -> check.accept(history));
    Report report = Report.checkHistory(history, Duration.ZERO).addSafetyFindings(run.findings);
    Files.writeString(directory.resolve("report.txt"), report.formatText());
    if (report.isSafe()) {
      Directories.deleteRecursively(directory.resolve("data"));
    }
    return report;
  }

  public FaultInjector getInjector() {
    return injector;
  }

  /** Declares that the script has broken an assumption, so that some tasks never run again. */
  void expectStoppedTasks() {
    expectsConvergence = false;
  }

  void addHistoryCheck(Consumer<History> check) {
    historyChecks.add(check);
  }

  /** Reports {@code figure}, and fails the run with it unless {@code isExpected}. */
  void checkFigure(boolean isExpected, String figure) {
    if (isExpected) {
      findings.addFigure(figure);
    } else {
      findings.addViolation(figure);
    }
  }

  private void runScript(Script script) throws InterruptedException {
    try {
      script.runScript(this);
      if (expectsConvergence) {
        injector.waitForRecovery();
      }
      for (Node node : cluster.getNodes()) {
        node.checkNotExited();
      }
    } catch (InterruptedException interrupted) {
      throw interrupted;
    } catch (Exception failure) {
      LOGGER.error("The script failed", failure);
      findings.addViolation("the script failed", failure);
    }
  }
}
