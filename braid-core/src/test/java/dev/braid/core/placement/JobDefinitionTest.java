package dev.braid.core.placement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.StopOutcome;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.SamplePlans;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.TimestampUnit;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RecordEvaluator;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The input rules that sources derive from a stored definition (R1). */
class JobDefinitionTest {
  private static final JobPlan MAIN_JOB = SamplePlans.createMainJob();
  private static final String COMPACT_DATE = formatRecord("\"20270106122000\"", "s");
  private static final String COMPACT_DAY = formatRecord("\"20270106\"", "s");
  private static final String OVERSIZED_SELLER = formatRecord("1", "s".repeat(20_000));

  @Test
  void storedViewReadsCompactDatesFromItsSwitchOn() {
    JobTopology upgraded = reloadJob(createJobByTime(0));
    assertThat(PartitionRules.of(upgraded, 0).isSwitchPending()).isTrue();

    RuleSwitches switches = new RuleSwitches(Map.of(TaskId.ofSource(0).pack(), 10L));
    JobTopology job = reloadJob(upgraded.withRuleSwitches(switches).withPartitionCount(0, 2));

    List<String> epochKeys = listKeys(job, 0, 0, formatRecord("20270106122000", "s"));
    List<String> dateKeys = listKeys(job, 0, 0, formatRecord("\"2027-01-06T12:20:00Z\"", "s"));
    assertThat(listKeys(job, 0, 9, COMPACT_DATE)).hasSize(1).isEqualTo(epochKeys);
    assertThat(listKeys(job, 0, 10, COMPACT_DATE)).hasSize(1).isEqualTo(dateKeys);
    assertThat(listKeys(job, 1, 0, COMPACT_DATE)).isEqualTo(dateKeys);
  }

  @ParameterizedTest
  @CsvSource({"0, SECONDS", "2, MILLISECONDS", "4, MICROSECONDS", "0, NANOSECONDS"})
  void storedViewReadsACompactDateUnderEveryUnitFromItsSwitchOn(
      int languageVersion, TimestampUnit unit) {
    JobTopology upgraded = reloadJob(createJobByTime(languageVersion, unit));
    assertThat(PartitionRules.of(upgraded, 0).isSwitchPending()).isTrue();

    JobTopology job = reloadJob(storeSwitch(upgraded, 10).withPartitionCount(0, 2));

    List<String> epochKeys = listKeys(job, 0, 0, formatRecord("20270106", "s"));
    List<String> dateKeys = listKeys(job, 0, 0, formatRecord("\"2027-01-06T00:00:00Z\"", "s"));
    assertThat(listKeys(job, 0, 9, COMPACT_DAY)).hasSize(1).isEqualTo(epochKeys);
    assertThat(listKeys(job, 0, 10, COMPACT_DAY)).hasSize(1).isEqualTo(dateKeys);
    assertThat(listKeys(job, 1, 0, COMPACT_DAY)).isEqualTo(dateKeys);
    assertThat(listKeys(job, 0, 10, COMPACT_DATE))
        .isEqualTo(listKeys(job, 0, 0, formatRecord("\"2027-01-06T12:20:00Z\"", "s")));
    for (String time : List.of("20270106", "\"202701\"", "\"1799238000\"", "\"20271306\"")) {
      assertThat(listKeys(job, 0, 10, formatRecord(time, "s")))
          .as("keys of %s", time)
          .hasSize(1)
          .isEqualTo(listKeys(job, 0, 9, formatRecord(time, "s")));
    }
  }

  @Test
  void replayKeepsTheSwitchOfAnEarlierRelease() {
    RuleSwitches switches = new RuleSwitches(Map.of(TaskId.ofSource(0).pack(), 10L));

    JobTopology job =
        reloadJob(storeSwitch(reloadJob(createJobByTime(0).withRuleSwitches(switches)), 20));

    PartitionRules rules = PartitionRules.of(job, 0);
    assertThat(LongStream.of(9, 10, 19, 20).mapToObj(rules::getRules))
        .containsExactly(InputRules.V2, InputRules.V3, InputRules.V3, InputRules.V3_1);
    assertThat(LongStream.of(9, 10, 20).map(rules::findNextSwitch))
        .containsExactly(10L, 20L, Long.MAX_VALUE);
  }

  private static JobTopology storeSwitch(JobTopology job, long offset) {
    SwitchProposal proposal = new SwitchProposal(job.id(), TaskId.ofSource(0), 1, offset);
    return job.withRuleSwitches(job.ruleSwitches().withSwitches(List.of(proposal)));
  }

  /** Earlier releases stored this phase after every orderly cancellation. */
  @Test
  void cancelledJobWithoutSinksHasNoUndeliveredRows() {
    JobDefinition definition =
        JobDefinition.of(createJobByTime(0), JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);

    assertThat(StopOutcome.ofJob(new JobState(definition, null, Map.of())))
        .isEqualTo(StopOutcome.COMPLETE);
  }

  @Test
  void currentViewNeedsNoSwitch() {
    JobTopology job = createJobByTime(ViewPlan.V4_RULES_LANGUAGE_VERSION);

    assertThat(reloadJob(job).ruleSwitches()).isEqualTo(RuleSwitches.NONE);
  }

  @Test
  void addedStrictViewRejectsARecordThatFailsInAnEarlierView() {
    JobTopology group = reloadJob(createUpdatedStrictJob().withPartitionCount(0, 2)).selectGroup(1);

    assertThat(listKeys(group, 0, 0, OVERSIZED_SELLER)).isEmpty();
    assertThat(listKeys(group, 0, 0, formatRecord("1", "s"))).hasSize(1);
  }

  @Test
  void strictViewThatAnEarlierReleaseAddedReplaysWhatItCounted() {
    String json = encodeJob(createUpdatedStrictJob()).replace(",\"checksEarlierViews\":true", "");

    assertThat(listKeys(parseJob(json).selectGroup(1), 0, 0, OVERSIZED_SELLER)).hasSize(1);
  }

  private static JobTopology createUpdatedStrictJob() {
    JobTopology job = createJob(MAIN_JOB.views().get(0), true, TimestampUnit.MILLISECONDS);
    JobPlan plan = new JobPlan(job.plan().source(), MAIN_JOB.views(), List.of());
    return PlanChange.comparePlans(job, plan)
        .applyTo(job, new JobUpdate(job, plan, List.of(0L), Map.of()));
  }

  private static JobTopology createJobByTime(int languageVersion) {
    return createJobByTime(languageVersion, TimestampUnit.MILLISECONDS);
  }

  private static JobTopology createJobByTime(int languageVersion, TimestampUnit unit) {
    ViewPlan sellers = MAIN_JOB.views().get(0);
    KeyColumn time =
        new KeyColumn("ts", ColumnType.TIMESTAMP, new Expression.ColumnReference(0), 0);
    return createJob(
        new ViewPlan(
            "times",
            sellers.layout(),
            sellers.filter(),
            List.of(time),
            sellers.aggregates(),
            sellers.outputColumns(),
            null,
            languageVersion),
        false,
        unit);
  }

  private static JobTopology createJob(ViewPlan view, boolean strictTypes, TimestampUnit unit) {
    SourcePlan source =
        new SourcePlan(
            "events",
            "kafka:1",
            "events",
            MAIN_JOB.source().columns(),
            strictTypes,
            SourcePlan.EARLIEST,
            unit);
    return new JobTopology(
        1,
        "job",
        "job-1",
        new JobPlan(source, List.of(view), List.of()),
        Parallelism.ofAggregateCount(1),
        HotKeyPolicy.DEFAULT,
        new InputTopic("id", List.of(0L)),
        List.of());
  }

  @Test
  void statesShareATopologyUntilItChanges() {
    JobTopology job = reloadJob(createJobByTime(0));
    ClusterState first = receiveJob(ClusterState.EMPTY, 0, job);
    JobTopology firstCopy = getTopology(first);

    assertThat(getTopology(receiveJob(first, first.getVersion(), job))).isSameAs(firstCopy);
    assertThat(getTopology(receiveJob(first, 0, job))).isSameAs(firstCopy);
    JobTopology grown = job.withPartitionCount(0, 5);
    assertThat(getTopology(receiveJob(first, first.getVersion(), grown)).countSources())
        .isEqualTo(5);
  }

  /** Applies a change with a new copy of {@code job}. A {@code baseVersion} of 0 is a snapshot. */
  private static ClusterState receiveJob(ClusterState state, long baseVersion, JobTopology job) {
    JobDefinition definition =
        JobDefinition.parse(
            encodeJob(job), JobDefinition.Phase.RUNNING, List.of(), List.of(), List.of(), 0, null);
    return state.applyChange(
        new StateChange(
            baseVersion,
            state.getVersion() + 1,
            state.getHeader(),
            List.of(),
            List.of(),
            List.of(),
            List.of(definition),
            List.of(),
            List.of()));
  }

  private static JobTopology getTopology(ClusterState state) {
    return state.getJobs().iterator().next().getDefinition().topology();
  }

  private static JobTopology reloadJob(JobTopology job) {
    return parseJob(encodeJob(job));
  }

  private static String encodeJob(JobTopology job) {
    return JobDefinition.of(job, JobDefinition.Phase.RUNNING).topologyJson();
  }

  private static JobTopology parseJob(String json) {
    return JobDefinition.parse(
            json, JobDefinition.Phase.RUNNING, List.of(), List.of(), List.of(), 0, null)
        .topology();
  }

  private static String formatRecord(String time, String seller) {
    return "{\"ts\":%s,\"type\":\"click\",\"seller_id\":\"%s\",\"item_id\":\"i\"}"
        .formatted(time, seller);
  }

  private static List<String> listKeys(
      JobTopology group, int partition, long offset, String record) {
    byte[] value = record.getBytes(UTF_8);
    List<String> keys = new ArrayList<>();
    new RecordEvaluator(group.plan(), PartitionRules.of(group, partition).getRules(offset))
        .evaluateRecord(
            value,
            0,
            value.length,
            (view, key, start, length, delta, blobs) ->
                keys.add(HexFormat.of().formatHex(key, start, start + length)));
    return keys;
  }
}
