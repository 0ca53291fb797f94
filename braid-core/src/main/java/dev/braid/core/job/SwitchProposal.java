package dev.braid.core.job;

/**
 * A source's request to store its switch to the current input rules. That {@code epoch} reads
 * nothing from {@code switchOffset} on until a switch is stored. The promise binds no other epoch.
 */
public record SwitchProposal(int jobId, TaskId source, int epoch, long switchOffset) {}
