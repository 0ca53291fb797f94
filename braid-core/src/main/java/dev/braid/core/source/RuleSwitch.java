package dev.braid.core.source;

import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.task.TaskContext;
import java.util.function.Consumer;

/**
 * A source's part in the switch of a stored job to the current input rules, or to appended
 * aggregates (R1). The source proposes an offset that no epoch has read past, and waits there until
 * the coordinators have stored a switch. So no offset is ever read under two versions of the rules.
 * See journal/input-rule-switch.md.
 */
final class RuleSwitch {
  private static final long NO_PROPOSAL = Long.MAX_VALUE;

  private final TaskContext context;
  private final Consumer<SwitchProposal> onProposal;
  private PartitionRules rules;
  private long proposedOffset = NO_PROPOSAL;

  RuleSwitch(TaskContext context, Consumer<SwitchProposal> onProposal) {
    this.context = context;
    this.onProposal = onProposal;
    this.rules = PartitionRules.of(context.getTopology(), context.getId().index());
  }

  PartitionRules getRules() {
    return rules;
  }

  /** Returns the first offset whose rules this epoch does not know. */
  long getReadLimit() {
    return proposedOffset;
  }

  /**
   * Sends this epoch's proposal while the switch is pending. Every call sends the same one, because
   * any copy may be the one that is stored.
   *
   * @param offsets Kafka's answer to a request after the fence of all earlier epochs
   * @param position the first offset that this epoch has not read
   */
  void maybeProposeSwitch(PartitionOffsets offsets, long position) {
    if (rules.findAwaitedSwitch() < 0) {
      return;
    }
    long endOffset = offsets.endOffset();
    if (proposedOffset == NO_PROPOSAL) {
      proposedOffset = Math.max(endOffset, position);
    }
    // A transaction is acknowledged at its commit, so the aggregates begin only after the open
    // ones.
    if (!rules.isSwitchPending() && offsets.stableOffset() < Math.min(proposedOffset, endOffset)) {
      return;
    }
    onProposal.accept(
        new SwitchProposal(
            context.getTopology().id(),
            context.getId(),
            context.getEpoch(),
            proposedOffset,
            rules.findAwaitedSwitch()));
  }

  /** Returns whether the context's new placement has changed the rules. */
  boolean adoptStoredSwitch() {
    PartitionRules previous = rules;
    rules = PartitionRules.of(context.getTopology(), context.getId().index());
    if (rules.findAwaitedSwitch() != previous.findAwaitedSwitch()) {
      proposedOffset = NO_PROPOSAL;
    }
    return !rules.equals(previous);
  }
}
