package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.core.plan.JobPlan;
import dev.braid.simulation.checker.DeduplicationChecker;
import dev.braid.simulation.fault.FaultSchedule;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.Map;

/** A job with DISTINCT ON in place of a simulation's own, its producer and its checker. */
final class DeduplicationJob {
  static final String JOB_TEXT =
      """
      CREATE SOURCE events (id VARCHAR NOT NULL) WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 'events');
      CREATE MATERIALIZED VIEW view0 WITH (retention = '%d milliseconds') AS SELECT DISTINCT ON (id) * FROM events;
      CREATE SINK results0 FROM view0 WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 'results0');
      """;

  private final Simulation simulation;
  private final SimulationContext context;
  private final SeededRandom random;
  private final DeduplicationChecker checker;
  private final JobPlan plan;
  private int idCount;
  private int recordCount;
  private boolean isProducing;

  /** The caller submits {@link #getPlan}. */
  DeduplicationJob(Simulation simulation, long retentionMillis) {
    this.simulation = simulation;
    context = simulation.getContext();
    random = context.random().split();
    checker =
        new DeduplicationChecker(
            retentionMillis, simulation.getCluster()::updateSharedWallErrorRangeMillis);
    try {
      plan = JobCompiler.compileJob(JOB_TEXT.formatted(retentionMillis), Map.of());
    } catch (JobFileException failure) {
      throw new IllegalStateException("cannot compile " + JOB_TEXT, failure);
    }
    simulation
        .getKafka()
        .setResultListener((sink, partition, key, value) -> handleResult(key, value));
  }

  /** Runs a random scenario under bursts of faults. */
  static void runSeed(long seed, SimulationContext context) {
    SeededRandom random = context.random().split();
    Scenario scenario =
        Scenario.drawScenario(
            seed,
            random,
            random.chooseInt(2, 3, 3, 4),
            /* isTimed= */ false,
            /* hasAllAggregates= */ false,
            /* hasWindows= */ false);
    Simulation simulation = new Simulation(scenario, context);
    if (seed % 2 == 1) {
      simulation.getKafka().permitAppends();
    }
    DeduplicationJob job =
        new DeduplicationJob(simulation, random.chooseInt(200, 1000, 1000, 3000, 600_000));
    job.produceRecords(random.chooseInt(0, 20, 300));
    simulation.submitJob(job.plan);
    job.isProducing = true;
    job.produceContinuously();
    simulation.runFor(random.nextLong(6 * SECOND));
    new FaultSchedule(simulation, job::produceRecords).runFaultBursts();
    simulation.getFaults().healCluster();
    simulation.runFor(random.nextLong(3 * SECOND));
    job.isProducing = false;
    boolean hasConverged = job.runUntilConverged();
    if (hasConverged && random.nextBoolean()) {
      simulation.getFaults().crashCluster();
      job.produceRecords(20);
      simulation.getFaults().healCluster();
      hasConverged = job.runUntilConverged();
    }
    context.coverage().countPath(hasConverged ? "run converged" : "run stopped by corruption");
  }

  JobPlan getPlan() {
    return plan;
  }

  /** Appends a copy of {@code id}. Its value differs from all others, and has a random rank. */
  void produceCopy(String id, int partition) {
    String value =
        "{\"rank\":%d,\"id\":\"%s\",\"version\":%d}"
            .formatted(random.nextInt(10), id, ++recordCount);
    checker.recordCopy(id, value, context.getWallMillis());
    simulation
        .getKafka()
        .getInputLogs()
        .get(partition)
        .appendRecord(value.getBytes(UTF_8), /* isTransactional= */ false);
  }

  /** Returns false if a task has instead stopped for a cause that a fault permits. */
  boolean runUntilConverged() {
    if (!simulation.runUntilConverged()) {
      return false;
    }
    context.scheduler().runUntil(() -> checker.findOmission() == null, Simulation.TIMEOUT_NANOS);
    // A duplicate would follow within a few transactions.
    simulation.runFor(SECOND);
    if (!simulation.runUntilConverged()) {
      return false;
    }
    Violation omission = checker.findOmission();
    if (omission != null) {
      throw omission;
    }
    return true;
  }

  /** Half of the records are retries, mostly of recent ids, and one id is hot. */
  private void produceRecords(int count) {
    for (int index = 0; index < count; index++) {
      long id =
          idCount == 0 || random.nextBoolean()
              ? ++idCount
              : random.drawChance(0.3) ? 1 : idCount + 1 - random.drawLogUniform(1, idCount + 1);
      produceCopy("id-" + id, random.nextInt(simulation.getKafka().getInputLogs().size()));
    }
  }

  private void produceContinuously() {
    if (isProducing) {
      produceRecords(random.chooseInt(1, 1, 1, 2, 6));
      context.scheduler().schedule(random.nextLong(80 * MILLISECOND), this::produceContinuously);
    }
  }

  private void handleResult(byte[] key, byte[] value) {
    boolean isRepeated = checker.checkResult(new String(key, UTF_8), new String(value, UTF_8));
    context
        .coverage()
        .countPath(isRepeated ? "id written again after its retention" : "id written");
  }
}
