package dev.braid.core.placement;

/**
 * The process that holds one coordinator slot.
 *
 * @param generation rises with each replacement, and stays the same across a restart
 * @param hasTakeoverProof whether a directory id or a stop record shows that no earlier generation
 *     extends a lease after the takeover delay
 * @param isChallenged whether a starting coordinator has asked the process to show that it is alive
 * @param answerCount rises with each such answer
 */
public record CoordinatorRecord(
    NodeInfo node,
    ProcessIdentity identity,
    int generation,
    Admission admission,
    boolean hasTakeoverProof,
    boolean isChallenged,
    int answerCount) {
  public CoordinatorRecord(
      NodeInfo node,
      ProcessIdentity identity,
      int generation,
      Admission admission,
      boolean hasTakeoverProof) {
    this(node, identity, generation, admission, hasTakeoverProof, false, 0);
  }

  /** Whether the process may confirm revocations. The order is part of the stored format. */
  public enum Admission {
    /** Workers no longer count any earlier generation of the slot. */
    ADMITTED,
    /** A replacement that waits until a majority of admitted coordinators knows of it. */
    PENDING,
    /** No such majority is left, so it needs a proof and a delay, the workers, or an operator. */
    TAKEOVER
  }

  public boolean isAdmitted() {
    return admission == Admission.ADMITTED;
  }

  public CoordinatorRecord withAdmission(Admission newAdmission) {
    return new CoordinatorRecord(
        node, identity, generation, newAdmission, hasTakeoverProof, isChallenged, answerCount);
  }

  /** Returns this slot after a restart, which keeps its generation. */
  public CoordinatorRecord withProcess(NodeInfo newNode, ProcessIdentity newIdentity) {
    return new CoordinatorRecord(
        newNode, newIdentity, generation, admission, hasTakeoverProof, isChallenged, answerCount);
  }

  /** Returns whether a starting process holds this slot without a write. */
  public boolean isHeldBy(NodeInfo otherNode, ProcessIdentity otherIdentity) {
    return node.equals(otherNode)
        && identity.token().equals(otherIdentity.token())
        && (!identity.hasDirectoryId() || identity.matchesDirectory(otherIdentity));
  }

  public CoordinatorRecord addChallenge() {
    return new CoordinatorRecord(
        node, identity, generation, admission, hasTakeoverProof, true, answerCount);
  }

  public CoordinatorRecord answerChallenge() {
    return new CoordinatorRecord(
        node, identity, generation, admission, hasTakeoverProof, false, answerCount + 1);
  }
}
