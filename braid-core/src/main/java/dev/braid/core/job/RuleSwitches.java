package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where the sources that an earlier release created switch to the current input rules. See
 * journal/input-rule-switch.md. Appended aggregates begin in the same way.
 *
 * @param offsets the {@link PartitionRules#switchOffset} of each such source, by {@link
 *     TaskId#pack}. Any other source applies the current rules to all offsets.
 * @param formerOffsets the {@link PartitionRules#formerSwitchOffset} of each source that switches
 *     to {@link InputRules#V3_1} or {@link InputRules#V5}
 * @param aggregateSwitches in the order of their updates
 */
public record RuleSwitches(
    Map<Integer, Long> offsets,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Long> formerOffsets,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<AggregateSwitch> aggregateSwitches) {
  public static final RuleSwitches NONE = new RuleSwitches(Map.of());

  /** Sorts the maps, so that equal values have the same stored form. */
  public RuleSwitches {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
    formerOffsets = Collections.unmodifiableMap(new TreeMap<>(formerOffsets));
  }

  public RuleSwitches(Map<Integer, Long> offsets) {
    this(offsets, Map.of(), List.of());
  }

  /** Returns a pending switch for each source of a job. */
  public static RuleSwitches createPending(int groupCount, int partitionCount) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (int group = 0; group < groupCount; group++) {
      for (int partition = 0; partition < partitionCount; partition++) {
        offsets.put(TaskId.ofSource(group, partition).pack(), PartitionRules.PENDING_OFFSET);
      }
    }
    return new RuleSwitches(offsets);
  }

  /**
   * Only {@link PartitionRules#of} also knows whether the source's switch is that to V3_1 or V5.
   */
  public PartitionRules getRules(TaskId source) {
    return new PartitionRules(
        offsets.getOrDefault(source.pack(), 0L),
        InputRules.V1,
        InputRules.V2,
        0,
        AggregateStarts.NONE);
  }

  /**
   * Returns {@code job} with pending switches for the groups that need V3_1 or V5 and have none
   * yet. A switch to V3 that an earlier release has stored becomes the former one.
   */
  public static JobTopology addCompactDateSwitches(JobTopology job) {
    Map<Integer, Long> offsets = new TreeMap<>(job.ruleSwitches().offsets);
    Map<Integer, Long> formerOffsets = new TreeMap<>(job.ruleSwitches().formerOffsets);
    for (int group = 0; group < job.countGroups(); group++) {
      JobPlan plan = job.selectGroup(group).plan();
      int firstSource = TaskId.ofSource(group, 0).pack();
      if (!(plan.appliesUnitToCompactDates() || plan.hasUnlimitedUnnest())
          || formerOffsets.containsKey(firstSource)) {
        continue;
      }
      // A partition that was added after the switch to V3 has no entry, and has had V3 throughout.
      boolean lacksV3 = plan.misreadsCompactDates() && !offsets.containsKey(firstSource);
      for (int partition = 0; partition < job.input().startOffsets().size(); partition++) {
        int source = TaskId.ofSource(group, partition).pack();
        formerOffsets.put(
            source, offsets.getOrDefault(source, lacksV3 ? PartitionRules.PENDING_OFFSET : 0));
        offsets.put(source, PartitionRules.PENDING_OFFSET);
      }
    }
    return job.withRuleSwitches(
        new RuleSwitches(offsets, formerOffsets, job.ruleSwitches().aggregateSwitches));
  }

  /**
   * Returns {@code job} with a pending offset for each start of appended aggregates that its source
   * had not reached when its topic was replaced. That offset has no meaning in the new topic.
   */
  public static JobTopology reopenSkippedSwitches(JobTopology job, long wallMillis) {
    List<AggregateSwitch> switches = new ArrayList<>();
    for (AggregateSwitch stored : job.ruleSwitches().aggregateSwitches) {
      AggregateSwitch change = stored;
      for (AcceptedGap gap : job.repairs().gaps()) {
        int index = gap.source().index();
        long offset = change.getOffset(index);
        if (gap.tasks().isEmpty()
            && gap.source().stage() == job.findGroup(change.view())
            && gap.fromOffset() < offset
            && JobOffsets.getGeneration(offset) < JobOffsets.getGeneration(gap.toOffset())) {
          change = change.withPendingOffset(index, wallMillis);
        }
      }
      switches.add(change);
    }
    return job.withRuleSwitches(job.ruleSwitches().withAggregateSwitches(switches));
  }

  public RuleSwitches withSwitches(List<SwitchProposal> proposals) {
    Map<Integer, Long> updated = new TreeMap<>(offsets);
    proposals.forEach(proposal -> updated.put(proposal.source().pack(), proposal.switchOffset()));
    return new RuleSwitches(updated, formerOffsets, aggregateSwitches);
  }

  public RuleSwitches withAggregateSwitches(List<AggregateSwitch> newSwitches) {
    return new RuleSwitches(offsets, formerOffsets, List.copyOf(newSwitches));
  }

  /** Returns the switches of one group's sources, as those of group 0. */
  RuleSwitches selectGroup(int group, int firstView, int viewCount) {
    return new RuleSwitches(
        selectOffsets(offsets, group),
        selectOffsets(formerOffsets, group),
        aggregateSwitches.stream()
            .filter(each -> each.view() >= firstView && each.view() < firstView + viewCount)
            .map(each -> each.withView(each.view() - firstView))
            .toList());
  }

  private static Map<Integer, Long> selectOffsets(Map<Integer, Long> offsets, int group) {
    Map<Integer, Long> selected = new TreeMap<>();
    offsets.forEach(
        (packedSource, offset) -> {
          TaskId source = TaskId.unpack(packedSource);
          if (source.stage() == group) {
            selected.put(TaskId.ofSource(source.index()).pack(), offset);
          }
        });
    return selected;
  }
}
