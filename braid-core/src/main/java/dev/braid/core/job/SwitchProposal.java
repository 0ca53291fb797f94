package dev.braid.core.job;

/**
 * A source's request to store its switch to the current input rules, or to appended aggregates.
 * That {@code epoch} reads nothing from {@code switchOffset} on until a switch is stored. The
 * promise binds no other epoch.
 *
 * @param switchNumber {@link #INPUT_RULES}, or the number of {@link AggregateSwitch}es of the
 *     source's views. It keeps a delayed proposal from applying to a later switch.
 */
public record SwitchProposal(
    int jobId, TaskId source, int epoch, long switchOffset, int switchNumber) {
  public static final int INPUT_RULES = 0;

  /** Creates a proposal for the switch of the input rules. */
  public SwitchProposal(int jobId, TaskId source, int epoch, long switchOffset) {
    this(jobId, source, epoch, switchOffset, INPUT_RULES);
  }
}
