package dev.braid.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SeedRunTest {
  private static final int SEED_COUNT = 500;

  private static final int DAMAGE_SEED_COUNT = 200;
  private static final int FAILOVER_SEED_COUNT = 100;
  private static final int APPEND_SEED_COUNT = 60;
  private static final int OVERLAP_SEED_COUNT = 50;
  private static final int RESCALE_SEED_COUNT = 40;
  private static final int ERASURE_SEED_COUNT = 60;
  private static final int DROP_SEED_COUNT = 60;
  private static final int RESTORE_SEED_COUNT = 30;
  private static final int MARKER_SEED_COUNT = 20;
  private static final int AGGREGATE_SEED_COUNT = 60;

  private static final List<String> REQUIRED_REPAIRS =
      List.of(
          "REBUILD of AGGREGATE after STATE_LOST",
          "REBUILD of SINK after TOPIC_CHANGED",
          "repair refused",
          "run converged as a successor",
          "restart during a skip",
          "SKIP_GAP of SOURCE after DELETED",
          "SKIP_GAP of SOURCE after TOPIC_CHANGED",
          "SKIP_GAP of SOURCE after TRUNCATED",
          "SKIP_GAP of SOURCE after UNREADABLE");

  /** The paths that the fixed seeds must reach, or else they would pass without testing much. */
  private static final List<String> REQUIRED_PATHS =
      List.of(
          "metric BACKFILLED_RECORDS",
          "metric RECORDS_READ_IN_PARALLEL",
          "metric REPLAYED_BUFFER_BYTES",
          "metric SPILLED_EDGES",
          "split key",
          "number with a decimal place under V1",
          "number with a decimal place under V2",
          "view added",
          "sink added to an existing view",
          "restart while filling a sink",
          "rows exported",
          "second job converged",
          "read EXPIRED",
          "metric EXPIRED_EVENTS",
          "all windows expired",
          "result records scanned by a sink",
          "result producer fenced",
          "fallback to an older checkpoint",
          "restore of an emit limit",
          "checkpoints destroyed after a backup",
          "checkpoints destroyed before a backup",
          "input offsets deleted by retention",
          "disk cache read",
          "ranged read of an object",
          "object deleted",
          "store request took effect after its failure",
          "thread interrupted at AFTER_LEASE_CHECK",
          "off-path events checked for isolation");

  private static final long STARVED_SINK_SEED = SeedRun.FIRST_FAILOVER_SEED + 48;

  @Test
  void fixedSeedsKeepEveryPromiseAndReachEveryPath() {
    assertSeedsPass(LongStream.rangeClosed(1, SEED_COUNT), REQUIRED_PATHS);
  }

  @Test
  void repairsLoseOnlyTheAcceptedRecordsAndCountNoneTwice() {
    assertSeedsPass(LongStream.range(-DAMAGE_SEED_COUNT, 0), REQUIRED_REPAIRS);
  }

  @Test
  void writesThatBecomeVisibleInPartsKeepEveryPromise() {
    assertSeedsPass(
        LongStream.range(0, APPEND_SEED_COUNT)
            .map(index -> (SeedRun.FIRST_APPEND_SEED + index) * (index % 3 == 0 ? -1 : 1)),
        List.of("result records scanned by a sink"));
  }

  @Test
  void sinksThatLookUpMarkersKeepEveryPromise() {
    assertSeedsPass(
        LongStream.range(0, MARKER_SEED_COUNT)
            .map(index -> (SeedRun.FIRST_MARKER_SEED + index) * (index % 2 == 0 ? -1 : 1)),
        List.of("committed result records lost"));
  }

  @Test
  void failoverSeedsKeepTheirDelayBounds() {
    assertSeedsPass(
        LongStream.range(0, FAILOVER_SEED_COUNT)
            .map(index -> SeedRun.FIRST_FAILOVER_SEED + index)
            .filter(seed -> seed != STARVED_SINK_SEED),
        List.of(
            "events checked for freshness",
            "bounded fault CUT_GROUP",
            "bounded fault CUT_FROM_KAFKA",
            "bounded fault LOSSY_WORKER",
            "bounded fault STARVED_CLUSTER"));
  }

  @Test
  void rescalesKeepEveryPromiseUnderFaultsAndDamage() {
    assertSeedsPass(
        LongStream.range(0, RESCALE_SEED_COUNT)
            .map(index -> SeedRun.FIRST_RESCALE_SEED + index)
            .flatMap(seed -> LongStream.of(seed, -seed)),
        List.of(
            "child started",
            "restart during a rescale",
            "split key",
            "rows exported",
            "sink added to an existing view",
            "checkpoints destroyed after a backup"));
  }

  @Test
  void erasedKeysNeverReturnAndGetOneTombstone() {
    assertSeedsPass(
        LongStream.range(0, ERASURE_SEED_COUNT)
            .map(index -> (SeedRun.FIRST_ERASURE_SEED + index) * (index % 5 == 0 ? -1 : 1)),
        List.of(
            "read ERASED",
            "tombstone",
            "split key",
            "child started",
            "rows exported",
            "metric SPILLED_EDGES",
            "sink added to an existing view",
            "checkpoints destroyed after a backup"));
  }

  @Test
  void dropsKeepEveryPromiseForTheRemainingViewsAndSinks() {
    assertSeedsPass(
        LongStream.range(0, DROP_SEED_COUNT)
            .map(index -> (SeedRun.FIRST_DROP_SEED + index) * (index % 7 == 0 ? -1 : 1)),
        List.of(
            "view dropped",
            "sink dropped",
            "first sources dropped",
            "child started",
            "split key",
            "all windows expired",
            "sink added to an existing view"));
  }

  @Test
  void reusedLeaderEpochsHideNoRecordedLoss() {
    assertSeedsPass(
        LongStream.range(0, RESTORE_SEED_COUNT).map(index -> SeedRun.FIRST_RESTORE_SEED + index),
        List.of("repair refused"));
  }

  @Test
  void appendedAggregatesCoverExactlyTheEventsFromTheirStartOffsets() {
    assertSeedsPass(
        LongStream.range(0, AGGREGATE_SEED_COUNT)
            .map(index -> (SeedRun.FIRST_AGGREGATE_SEED + index) * (index % 9 == 0 ? -1 : 1)),
        List.of(
            "restart before a new layout",
            "restart during an aggregate switch",
            "view dropped",
            "child started",
            "split key",
            "metric SPILLED_EDGES",
            "metric BACKFILLED_RECORDS",
            "sink added to an existing view"));
  }

  @Test
  void overlappingFaultsDelayAndRestartOnlyTheirOwnTasks() {
    assertSeedsPass(
        LongStream.range(0, OVERLAP_SEED_COUNT).map(index -> SeedRun.FIRST_OVERLAP_SEED + index),
        List.of(
            "off-path events checked for isolation",
            "events of added tasks checked for isolation"));
  }

  /**
   * Whether this seed shows the known delay of a mildly starved sink depends on its schedule.
   * {@code PartialFailureScheduleTest} has the expected failure.
   */
  @Test
  void starvedSinkCausesNoViolationExceptALateResult() {
    SeedRun run = SeedRun.runSeed(STARVED_SINK_SEED);

    assertThat(run.coverage().getCounts()).containsKey("bounded fault STARVED_WORKER");
    assertThat(run.isComplete()).as(run.describeViolations()).isTrue();
    assertThat(run.violations())
        .allMatch(violation -> violation.toString().contains("FreshnessChecker: result of key"));
  }

  private static void assertSeedsPass(LongStream seeds, List<String> requiredPaths) {
    List<SeedRun> runs = seeds.parallel().mapToObj(SeedRun::runSeed).toList();
    assertThat(runs.stream().filter(run -> run.violation() != null))
        .map(run -> "bin/braid-simulate --replay " + run.seed() + ": " + run.violation())
        .isEmpty();
    assertThat(
            runs.stream().flatMap(run -> run.coverage().getCounts().keySet().stream()).distinct())
        .containsAll(requiredPaths);
  }

  @Test
  void printingTheTraceDoesNotAlterIt() {
    List<String> lines = new ArrayList<>();
    long printedHash = SeedRun.runSeed(7, lines::add, true).traceHash();
    assertThat(lines).anyMatch(line -> line.contains("FAULT"));
    assertThat(SeedRun.runSeed(7).traceHash()).isEqualTo(printedHash);
    assertThat(SeedRun.runSeed(8).traceHash()).isNotEqualTo(printedHash);
  }

  @Test
  void seedsGiveTheSameTracesInAnotherJvm() throws IOException, InterruptedException {
    StringWriter expected = new StringWriter();
    new CommandLine(new SimulateCommand(new PrintWriter(expected, true))).execute("--seeds", "40");
    // With hashCode=2 all identity hashes are equal, so an order that depends on them changes.
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=2",
                "-cp",
                System.getProperty("java.class.path"),
                SimulateCommand.class.getName(),
                "--seeds",
                "40")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(findSummary(output)).isEqualTo(findSummary(expected.toString()));
  }

  private static String findSummary(String output) {
    return output.lines().filter(line -> line.contains("trace hash")).findFirst().orElseThrow();
  }
}
