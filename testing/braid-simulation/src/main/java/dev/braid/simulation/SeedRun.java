package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.FailoverSchedule;
import dev.braid.simulation.fault.FaultSchedule;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.fault.SkipFaults;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.Coverage;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.RandomWorkload;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed, which picks the scenario, the workload and the faults.
 *
 * @param violations the deferred violations, followed by the one that ended the run, if any
 * @param isComplete whether the run reached its end, so that its totals were checked
 */
public record SeedRun(
    long seed,
    long traceHash,
    long simulatedNanos,
    Coverage coverage,
    List<Violation> violations,
    boolean isComplete) {

  /** The seeds from this one up to {@link #FIRST_OVERLAP_SEED} run a {@link FailoverSchedule}. */
  static final long FIRST_FAILOVER_SEED = 1_000_000_000;

  /**
   * The seeds from this one up to {@link #FIRST_RESCALE_SEED} check P3 and P4 under overlapping
   * faults.
   */
  static final long FIRST_OVERLAP_SEED = 2_000_000_000;

  /**
   * The input is Avro for this many seeds from {@link #FIRST_AVRO_SEED} on, and for their
   * negations.
   */
  private static final long AVRO_SEED_COUNT = 100_000_000;

  static final long FIRST_AVRO_SEED = FIRST_FAILOVER_SEED - AVRO_SEED_COUNT;

  /**
   * Writes become visible in parts for the seeds from this one up to {@link #FIRST_AVRO_SEED}, and
   * for their negations.
   */
  static final long FIRST_APPEND_SEED = 800_000_000;

  /** Every seed from this one on, and its negation, rescales the job during the faults. */
  static final long FIRST_RESCALE_SEED = 3_000_000_000L;

  /**
   * Every seed from this one on, and its negation, erases keys. Only half of them rescale the job.
   */
  static final long FIRST_ERASURE_SEED = 4_000_000_000L;

  /** The seeds from this one up to {@link #FIRST_APPEND_SEED} run a {@link DeduplicationJob}. */
  static final long FIRST_DEDUPLICATION_SEED = 700_000_000;

  /**
   * Sinks look up the checksums of transaction markers for the seeds from this one up to {@link
   * #FIRST_DEDUPLICATION_SEED}, and for their negations. Those also truncate a result partition.
   */
  static final long FIRST_MARKER_SEED = 600_000_000;

  /**
   * This many seeds from {@link #FIRST_DROP_SEED} on, and their negations, drop views and sinks.
   */
  private static final long DROP_SEED_COUNT = 50_000_000;

  static final long FIRST_DROP_SEED = 450_000_000;

  /**
   * The seeds from this one up to {@link #FIRST_DROP_SEED}, and their negations, append aggregates.
   * Every seventh also drops.
   */
  static final long FIRST_AGGREGATE_SEED = 400_000_000;

  /** This many seeds from {@link #FIRST_RESTORE_SEED} on restore Kafka from an older copy. */
  private static final long RESTORE_SEED_COUNT = 10_000_000;

  static final long FIRST_RESTORE_SEED = -310_000_000;

  private static final int SEEDS_PER_RUN_WITH_ALL_AGGREGATES = 4;
  private static final int SEEDS_PER_RUN_WITH_WINDOWS = 5;
  private static final int SEEDS_PER_RUN_WITH_LIFE_CYCLE = 3;
  private static final int SEEDS_PER_RUN_WITH_UPGRADE = 7;

  private static final double SINGLE_FAULT_SHARE = 0.2;
  private static final long MAX_DAMAGE_DELAY_NANOS = 8 * SECOND;

  /** A negative {@code seed} adds {@link Damage}, and an operator who repairs it. */
  public static SeedRun runSeed(long seed) {
    return runSeed(seed, null, false);
  }

  /** Runs {@code seed} and writes its trace to {@code output}, which does not alter the run. */
  public static SeedRun runSeed(
      long seed, @Nullable Consumer<String> output, boolean includesDetails) {
    SimulationContext context = SimulationContext.createContext(seed, output, includesDetails);
    context.violations().startDeferring();
    return runSeed(seed, context);
  }

  /** Like {@link #runSeed(long)}, but a delay ends the run too. */
  public static SeedRun runUntilFirstViolation(long seed) {
    return runSeed(seed, SimulationContext.createContext(seed, null, false));
  }

  private static SeedRun runSeed(long seed, SimulationContext context) {
    Violation fatalViolation = null;
    boolean hasAllAggregates = seed % SEEDS_PER_RUN_WITH_ALL_AGGREGATES == 0;
    boolean hasWindows =
        !erasesKeys(seed)
            && (Math.floorMod(seed, SEEDS_PER_RUN_WITH_WINDOWS) == 2
                || (rescalesJob(seed) && seed % 2 != 0));
    try {
      if (seed >= FIRST_DEDUPLICATION_SEED && seed < FIRST_APPEND_SEED) {
        DeduplicationJob.runSeed(seed, context);
      } else if (seed >= FIRST_FAILOVER_SEED && seed < FIRST_OVERLAP_SEED) {
        runFailovers(seed, context, hasAllAggregates, hasWindows);
      } else {
        runPhases(
            seed,
            context,
            hasAllAggregates,
            hasWindows,
            seed < 0,
            // Damage can stop a rescale for good, and the update would wait for it.
            seed % SEEDS_PER_RUN_WITH_LIFE_CYCLE == 0 && !(seed < 0 && rescalesJob(seed)),
            Math.floorMod(seed, SEEDS_PER_RUN_WITH_UPGRADE) == 3
                && Math.abs(seed) < FIRST_OVERLAP_SEED
                && !readsAvro(seed),
            seed >= FIRST_OVERLAP_SEED && seed < FIRST_RESCALE_SEED);
      }
    } catch (Violation found) {
      fatalViolation = found;
    }
    return new SeedRun(
        seed,
        context.trace().getHash(),
        context.getNanos(),
        context.coverage(),
        Stream.concat(
                context.violations().listViolations().stream(), Stream.ofNullable(fatalViolation))
            .toList(),
        fatalViolation == null);
  }

  /**
   * Returns the violation that ended the run, or else the first one, or null if the seed passed.
   */
  public @Nullable Violation violation() {
    return violations.isEmpty() ? null : violations.get(isComplete ? 0 : violations.size() - 1);
  }

  /** Returns the messages of all violations, and whether the final totals were exact. */
  String describeViolations() {
    return violations.stream().map(Violation::getMessage).collect(Collectors.joining("; then "))
        + (isComplete ? "; the run continued, and its totals are exact" : "; the run ended there");
  }

  private static boolean erasesKeys(long seed) {
    return Math.abs(seed) >= FIRST_ERASURE_SEED
        || ((isDropSeed(seed) || appendsAggregates(seed)) && Math.abs(seed) % 10 == 4);
  }

  private static boolean rescalesJob(long seed) {
    if (isDropSeed(seed) || appendsAggregates(seed)) {
      return seed % 4 == 1;
    }
    return erasesKeys(seed) ? Math.abs(seed) % 8 < 4 : Math.abs(seed) >= FIRST_RESCALE_SEED;
  }

  private static boolean appendsAggregates(long seed) {
    return Math.abs(seed) >= FIRST_AGGREGATE_SEED && Math.abs(seed) < FIRST_DROP_SEED;
  }

  private static boolean hasDrops(long seed) {
    return isDropSeed(seed) || (appendsAggregates(seed) && seed % 7 == 0);
  }

  private static boolean isDropSeed(long seed) {
    return Math.abs(seed) >= FIRST_DROP_SEED && Math.abs(seed) < FIRST_DROP_SEED + DROP_SEED_COUNT;
  }

  private static boolean hasMarkerChecksums(long seed) {
    return Math.abs(seed) >= FIRST_MARKER_SEED && Math.abs(seed) < FIRST_DEDUPLICATION_SEED;
  }

  private static boolean readsAvro(long seed) {
    return Math.abs(seed) >= FIRST_AVRO_SEED && Math.abs(seed) < FIRST_FAILOVER_SEED;
  }

  private static void runFailovers(
      long seed, SimulationContext context, boolean hasAllAggregates, boolean hasWindows) {
    SeededRandom random = context.random().split();
    Scenario scenario =
        Scenario.drawScenario(
            seed, random, random.chooseInt(3, 5, 5, 7, 9), true, hasAllAggregates, hasWindows);
    Simulation simulation = new Simulation(scenario, context);
    RandomWorkload workload = createWorkload(simulation, scenario.job());
    simulation.submitJob();
    workload.startProducing();
    new FailoverSchedule(simulation).runFaults();
    workload.stopProducing();
    simulation.runUntilConverged();
  }

  private static RandomWorkload createWorkload(Simulation simulation, JobShape job) {
    return new RandomWorkload(
        simulation.getContext(),
        simulation.getKafka(),
        simulation.getProducer(),
        job.viewCount(),
        job.window() != null);
  }

  private static void runPhases(
      long seed,
      SimulationContext context,
      boolean hasAllAggregates,
      boolean hasWindows,
      boolean hasDamage,
      boolean hasLifeCycle,
      boolean hasUpgrade,
      boolean hasOverlap) {
    SeededRandom random = context.random().split();
    boolean hasRescale = rescalesJob(seed) && !hasUpgrade;
    boolean hasSingleFault =
        random.drawChance(SINGLE_FAULT_SHARE)
            && !hasDamage
            && !hasUpgrade
            && !hasRescale
            && !appendsAggregates(seed);
    boolean checksIsolation = hasSingleFault || hasOverlap;
    Scenario scenario =
        Scenario.drawScenario(
            seed,
            random,
            random.chooseInt(2, 3, 3, 4, 6),
            checksIsolation,
            hasAllAggregates,
            hasWindows);
    Simulation simulation = new Simulation(scenario, context);
    if (readsAvro(seed)) {
      simulation.useAvro();
    } else if (Math.abs(seed) >= FIRST_APPEND_SEED && Math.abs(seed) < FIRST_AVRO_SEED) {
      simulation.getKafka().permitAppends();
    } else if (hasMarkerChecksums(seed)) {
      simulation.getKafka().enableMarkerChecksums();
    }
    RandomWorkload workload = createWorkload(simulation, scenario.job());
    if (erasesKeys(seed)) {
      simulation.permitErasures();
      workload.enableErasures();
    }
    ReleaseUpgrade upgrade = hasUpgrade ? new ReleaseUpgrade(simulation) : null;
    if (hasUpgrade) {
      simulation.getKafka().getInputLogs().forEach(InputLog::enableSlowPhases);
      // The checkers know one validity for each event, and an added view's sources switch
      // elsewhere. After a repair, job offsets differ from Kafka's.
      simulation
          .getProducer()
          .setNeedsNewRules(() -> !hasLifeCycle && !hasDamage && random.drawChance(0.3));
    }
    workload.produceRecords(random.chooseInt(0, 0, 20, 300));
    JobLifeCycle lifeCycle = hasLifeCycle ? new JobLifeCycle(simulation, scenario.job()) : null;
    boolean mayDeleteInput = lifeCycle == null || !lifeCycle.needsAllInput();
    if (lifeCycle == null) {
      simulation.submitJob();
    } else {
      lifeCycle.submitJobs(checksIsolation);
    }
    if (!hasDamage && random.drawChance(0.7) && mayDeleteInput) {
      simulation.getMonitor().enableRetention();
    }
    workload.startProducing();
    if (hasWindows) {
      // Faults then also meet tasks that have expired windows.
      simulation.runFor(random.nextLong(10 * SECOND));
    }
    if (hasDamage) {
      if (seed >= FIRST_RESTORE_SEED && seed < FIRST_RESTORE_SEED + RESTORE_SEED_COUNT) {
        scheduleRestore(simulation, random);
      } else {
        scheduleDamage(simulation, random, hasMarkerChecksums(seed));
      }
    }
    if (upgrade != null) {
      simulation.getCheckers().getScope().removeBound();
      simulation.runFor(random.nextLong(4 * SECOND));
      upgrade.upgradeCluster();
      upgrade.delayProposals(random);
    }
    RescaleOperator rescales = hasRescale ? new RescaleOperator(simulation) : null;
    if (rescales != null) {
      rescales.scheduleRescales();
    }
    DropOperator drops =
        hasDrops(seed)
            ? new DropOperator(simulation, () -> lifeCycle == null || lifeCycle.isUpdated())
            : null;
    if (drops != null) {
      drops.scheduleDrops();
    }
    AppendOperator appends =
        appendsAggregates(seed)
            ? new AppendOperator(simulation, () -> lifeCycle == null || lifeCycle.isUpdated())
            : null;
    if (appends != null) {
      appends.scheduleUpdates();
    }
    FaultSchedule schedule = new FaultSchedule(simulation, workload);
    if (checksIsolation) {
      simulation.runUntilAllTasksRun();
      simulation.getCheckers().startCheckingIsolation(simulation.getTopology());
      if (hasOverlap) {
        schedule.runOverlappingFaults();
      } else {
        schedule.runSingleFault();
      }
    } else {
      schedule.runFaultBursts();
    }
    if (hasDamage) {
      simulation.runFor(MAX_DAMAGE_DELAY_NANOS);
    }
    if (rescales != null) {
      rescales.stopFaults();
    }
    if (appends != null) {
      appends.stopFaults();
    }
    simulation.getFaults().healCluster();
    simulation.runFor(random.nextLong(SECOND));
    workload.stopProducing();
    if (lifeCycle != null) {
      lifeCycle.finishChanges();
    }
    boolean hasConverged = simulation.runUntilConverged();
    if (hasConverged && rescales != null) {
      simulation.runUntil("the last rescale has begun", rescales::hasRequestedAll);
      hasConverged = simulation.runUntilConverged();
    }
    if (hasConverged && appends != null) {
      simulation.runUntil("the last aggregates are appended", appends::isFinished);
      workload.produceRecords(20);
      workload.stopProducing();
      hasConverged = simulation.runUntilConverged();
    }
    if (hasConverged && drops != null) {
      simulation.runUntil(
          "the last drop is stored", () -> drops.isFinished() || !drops.mayProgress());
      simulation.runFor(SECOND);
      hasConverged = simulation.runUntilConverged();
    }
    if (hasConverged && random.drawChance(0.3)) {
      hasConverged = restartCluster(simulation, workload);
    }
    if (hasConverged && lifeCycle != null) {
      hasConverged = lifeCycle.checkExportsAndSecondJob();
    }
    WindowShape window = scenario.job().window();
    if (hasConverged && window != null && window.retentionMillis() > 0 && random.nextBoolean()) {
      new LeakCheck(simulation).runUntilWindowsExpire(window);
      hasConverged = simulation.runUntilConverged();
    }
    if (hasConverged && random.drawChance(0.3)) {
      LeakCheck leaks = new LeakCheck(simulation);
      if (scenario.limits().task().checkpointIntervalNanos() < SECOND && mayDeleteInput) {
        leaks.runUntilBuffersAreEmpty();
      }
      schedule.stopResumingJob();
      leaks.deleteJob();
    }
    if (hasConverged) {
      context.coverage().countPath("run converged");
    } else {
      schedule.stopResumingJob();
      SuccessionOperator.runUntilSuccessorConverges(simulation, workload);
    }
    context
        .coverage()
        .countPath("split key", simulation.getCheckers().getNeverWrong().countSplitKeys());
  }

  /** Shows that what the run left in the store and in Kafka is enough to go on from. */
  private static boolean restartCluster(Simulation simulation, RandomWorkload workload) {
    simulation.getFaults().crashCluster();
    simulation.getBucket().getService().applyLateRequests();
    simulation.getKafka().getService().applyLateRequests();
    workload.produceRecords(10);
    workload.stopProducing();
    simulation.getFaults().healCluster();
    return simulation.runUntilConverged();
  }

  private static void scheduleRestore(Simulation simulation, SeededRandom random) {
    simulation
        .getContext()
        .scheduler()
        .schedule(
            random.drawBetween(SECOND, MAX_DAMAGE_DELAY_NANOS),
            () -> Damage.injectReusedEpoch(simulation, random));
    new SkipFaults(simulation, random).startInjecting();
    new RepairOperator(simulation, random, true).startRepairing();
  }

  private static void scheduleDamage(
      Simulation simulation, SeededRandom random, boolean truncatesResults) {
    List<Damage> damages =
        Stream.concat(
                truncatesResults ? Stream.of(Damage.TRUNCATE_RESULT_PARTITION) : Stream.empty(),
                Stream.generate(() -> random.chooseElement(List.of(Damage.values()))))
            .limit(random.chooseInt(1, 1, 2, 3))
            .toList();
    for (Damage damage : damages) {
      simulation
          .getContext()
          .scheduler()
          .schedule(
              random.drawBetween(SECOND, MAX_DAMAGE_DELAY_NANOS),
              () -> damage.inject(simulation, random));
    }
    new SkipFaults(simulation, random).startInjecting();
    new RepairOperator(simulation, random, !damages.stream().allMatch(Damage::isLossless))
        .startRepairing();
  }
}
