package dev.braid.core.job;

import dev.braid.core.plan.InputRules;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where the sources that an earlier release created switch to the current input rules. See
 * journal/input-rule-switch.md.
 *
 * @param offsets the {@link PartitionRules#switchOffset} of each such source, by {@link
 *     TaskId#pack}. Any other source applies the current rules to all offsets.
 */
public record RuleSwitches(Map<Integer, Long> offsets) {
  public static final RuleSwitches NONE = new RuleSwitches(Map.of());

  /** Sorts {@code offsets}, so that equal values have the same stored form. */
  public RuleSwitches {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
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

  /** Only {@link PartitionRules#of} also knows whether the source's switch is that to V3. */
  public PartitionRules getRules(TaskId source) {
    return new PartitionRules(
        offsets.getOrDefault(source.pack(), 0L), InputRules.V1, InputRules.V2);
  }

  /** Returns {@code job} with pending switches for the groups that need V3 and have none yet. */
  public static JobTopology addCompactDateSwitches(JobTopology job) {
    Map<Integer, Long> offsets = new TreeMap<>(job.ruleSwitches().offsets);
    for (int group = 0; group < job.countGroups(); group++) {
      if (job.selectGroup(group).plan().misreadsCompactDates()
          && !offsets.containsKey(TaskId.ofSource(group, 0).pack())) {
        for (int partition = 0; partition < job.input().startOffsets().size(); partition++) {
          offsets.put(TaskId.ofSource(group, partition).pack(), PartitionRules.PENDING_OFFSET);
        }
      }
    }
    return job.withRuleSwitches(new RuleSwitches(offsets));
  }

  public RuleSwitches withSwitches(List<SwitchProposal> proposals) {
    Map<Integer, Long> updated = new TreeMap<>(offsets);
    proposals.forEach(proposal -> updated.put(proposal.source().pack(), proposal.switchOffset()));
    return new RuleSwitches(updated);
  }

  /** Returns the switches of one group's sources, as those of group 0. */
  RuleSwitches selectGroup(int group) {
    Map<Integer, Long> selected = new TreeMap<>();
    offsets.forEach(
        (packedSource, offset) -> {
          TaskId source = TaskId.unpack(packedSource);
          if (source.stage() == group) {
            selected.put(TaskId.ofSource(source.index()).pack(), offset);
          }
        });
    return new RuleSwitches(selected);
  }
}
