package dev.braid.blackbox;

import dev.braid.blackbox.check.Report;
import dev.braid.blackbox.cluster.ClusterSettings;
import dev.braid.blackbox.fault.FaultKind;
import dev.braid.blackbox.fault.RandomFaults;
import dev.braid.blackbox.scenario.Bursts;
import dev.braid.blackbox.scenario.LocalRun;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "run", description = "Checks a local cluster under seeded random faults.")
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private LoadOptions load;

  @Option(names = "--duration", defaultValue = "4m", description = "How long to inject faults.")
  private Duration duration;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      description = "Some of ${COMPLETION-CANDIDATES}. The default is all that the brokers allow.")
  private List<FaultKind> faultKinds = List.of();

  @Option(names = "--overlap", description = "Concurrent sequences of faults.")
  private int sequenceCount = 1;

  @Option(names = "--workers", description = "Worker processes, at least 2.")
  private int workerCount = 4;

  @Option(names = "--brokers", description = "Kafka brokers, 1 or 3.")
  private int brokerCount = 3;

  @Option(
      names = "--s3",
      description = "Store in MinIO, which must be on PATH, not in a directory.")
  private boolean usesS3;

  @Option(
      names = "--coordinator-option",
      paramLabel = "OPTION",
      description = "Repeatable. The default lets planned moves meet the faults.")
  private List<String> coordinatorOptions = List.of("--rebalance-delay=5s");

  @Override
  public Integer call() throws Exception {
    List<FaultKind> possibleKinds =
        Arrays.stream(FaultKind.values())
            .filter(kind -> brokerCount >= 3 || !kind.needsThreeBrokers())
            .toList();
    if (workerCount < 2) {
      throw new ParameterException(
          command.commandLine(), "--workers is " + workerCount + ", but must be at least 2");
    }
    if (!possibleKinds.containsAll(faultKinds)) {
      throw new ParameterException(
          command.commandLine(),
          "--brokers is " + brokerCount + ", but " + faultKinds + " needs 3");
    }
    List<FaultKind> kinds = faultKinds.isEmpty() ? possibleKinds : faultKinds;
    Report report =
        LocalRun.executeRun(
            "random faults with seed " + load.seed,
            load.createRunSettings(
                new ClusterSettings(workerCount, brokerCount, usesS3, coordinatorOptions)),
            load.createOutputDirectory(),
            run ->
                Bursts.runWithBursts(
                    run,
                    () ->
                        RandomFaults.injectFaults(
                            run.getInjector(), kinds, load.seed, sequenceCount, duration)));
    System.out.print(report.formatText());
    return report.getExitCode();
  }
}
