package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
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
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.UnnestPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnnestBatchTest {
  private static final int BLOCK_SIZE = HotKeyPolicy.DEFAULT.blockSize();
  private static final int TAGS_PER_RECORD = 300;

  private final JobTopology topology = createTopology();
  private final PartitionObserver observer = new PartitionObserver(topology, 0, 0);
  private final BatchBuilder builder = new BatchBuilder(topology, 0, observer, 0);

  @Test
  void fullBatchHasAllRowsOfItsLastRecord() {
    RecordBatch records = createBlock(index -> "tag-" + index);
    BatchBuilder unlimited = new BatchBuilder(topology, 0);
    unlimited.addRecords(records, 1);
    builder.setLimits(new DecodingLimits(1, 1, Integer.MAX_VALUE, 1, 1));

    builder.addRecords(records, BLOCK_SIZE);

    assertThat(builder.getPosition()).isEqualTo(1);
    assertThat(builder.finishBatch()).usingRecursiveComparison().isEqualTo(unlimited.finishBatch());
  }

  @Test
  void viewBeyondTheOverrunLimitIsLeftToABatchThatRequiresIt() {
    ViewPlan view = topology.plan().views().get(0);
    JobTopology job =
        topology.withPlan(new JobPlan(topology.plan().source(), List.of(view, view), List.of()));
    RecordBatch records = createBlock(index -> "tag-" + index);
    BatchBuilder unlimited = new BatchBuilder(job, 0);
    unlimited.addRecords(records, 1);
    DeltaBatch expected = unlimited.finishBatch();
    ReceiverIndex receivers = ReceiverIndex.of(job);

    for (int requiredView : new int[] {BatchBuilder.NO_VIEW, 0, 1}) {
      BatchBuilder limited = new BatchBuilder(job, 0);
      limited.setLimits(new DecodingLimits(1, 1, 1, 1, 1));
      limited.requireView(requiredView);
      limited.addRecords(records, BLOCK_SIZE);
      DeltaBatch batch = limited.finishBatch();

      for (int receiver = 0; receiver < receivers.size(); receiver++) {
        boolean isRequired = receivers.getTask(receiver).stage() == requiredView;
        assertThat(batch.canServe(receiver, 0)).isEqualTo(isRequired);
      }
      assertThat(batch.bytes())
          .isEqualTo(
              expected
                  .retainSections(receiver -> receivers.getTask(receiver).stage() == requiredView)
                  .bytes());
    }
  }

  @Test
  void builderKeepsNoCopyOfABatchThatOneRecordHasOverrun() {
    int viewCount = 32;
    List<ViewPlan> views = Collections.nCopies(viewCount, topology.plan().views().get(0));
    BatchBuilder wide =
        new BatchBuilder(
            topology.withPlan(new JobPlan(topology.plan().source(), views, List.of())), 0);
    wide.setLimits(new DecodingLimits(1, 1, Integer.MAX_VALUE, 1, 1));
    wide.addRecords(createBlock(index -> "tag-" + index), BLOCK_SIZE);
    long previousBytes = wide.getMemoryBytes();

    int batchBytes = wide.finishBatch().bytes().length;

    // Each view keeps only the starts of its entries, and all share the buffer of one.
    assertThat(wide.getMemoryBytes() - previousBytes).isLessThan(batchBytes);
  }

  @Test
  void overdueStepEndsAfterOneRecord() {
    builder.addRecords(createBlock(index -> "tag"), BLOCK_SIZE, () -> true);

    assertThat(builder.getPosition()).isEqualTo(1);
  }

  @Test
  void storedViewSwitchesToTheWorkLimit() {
    JobTopology opened = RuleSwitches.addCompactDateSwitches(topology);
    SwitchProposal proposal =
        new SwitchProposal(1, TaskId.ofSource(0), 1, 100, SwitchProposal.INPUT_RULES);
    JobTopology switched =
        opened.withRuleSwitches(opened.ruleSwitches().withSwitches(List.of(proposal)));
    PartitionRules rules = PartitionRules.of(RuleSwitches.addCompactDateSwitches(switched), 0);

    assertThat(PartitionRules.of(opened, 0).isSwitchPending()).isTrue();
    assertThat(topology.plan().selectRules(rules.getRules(99))).isEqualTo(InputRules.V4);
    assertThat(topology.plan().selectRules(rules.getRules(100))).isEqualTo(InputRules.V5);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1024, 0"})
  void keyIsHotByItsShareOfTheRowsUnlessTheSampleIsAlreadyFull(
      long firstOffset, int expectedCount) {
    RecordBatch records =
        createBlock(
            index ->
                index >= firstOffset * TAGS_PER_RECORD && index % 2 == 0 ? "sale" : "tag-" + index);

    while (builder.getPosition() < BLOCK_SIZE) {
      builder.addRecords(records, BLOCK_SIZE);
      builder.finishBatch();
    }

    assertThat(observer.getHistory().getHotSet(1).countKeys()).isEqualTo(expectedCount);
  }

  private static RecordBatch createBlock(LongFunction<String> tags) {
    return SampleRecords.createBatch(
        LongStream.range(0, BLOCK_SIZE).toArray(),
        0,
        BLOCK_SIZE,
        offset ->
            LongStream.range(offset * TAGS_PER_RECORD, (offset + 1) * TAGS_PER_RECORD)
                .mapToObj(tags)
                .collect(Collectors.joining("\",\"", "{\"tags\":[\"", "\"]}")));
  }

  private static JobTopology createTopology() {
    SourceColumn tags =
        new SourceColumn(
            "tags",
            ColumnType.ARRAY,
            true,
            List.of(),
            0,
            0,
            List.of(new SourceColumn("tags[]", ColumnType.VARCHAR, true)));
    Expression array = new Expression.ColumnReference(0);
    Expression tag = new Expression.ArrayElement(array, new Expression.Ordinal(0), 0);
    ViewPlan view =
        new ViewPlan(
            "tags",
            new RowLayout(1, 0),
            Expression.TRUE,
            List.of(new KeyColumn("tag", ColumnType.VARCHAR, tag, 0)),
            List.of(),
            List.of(),
            null,
            ViewPlan.V4_RULES_LANGUAGE_VERSION,
            List.of(new UnnestPlan(array, false)),
            null);
    return new JobTopology(
        1,
        "tags",
        "tags-0",
        new JobPlan(
            new SourcePlan("s", "h:1", "t", List.of(tags), false), List.of(view), List.of()),
        Parallelism.ofAggregateCount(128),
        HotKeyPolicy.DEFAULT,
        new InputTopic("input", List.of(0L)),
        List.of());
  }
}
