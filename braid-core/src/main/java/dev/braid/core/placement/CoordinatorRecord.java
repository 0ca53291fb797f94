package dev.braid.core.placement;

/**
 * The process that holds one coordinator slot.
 *
 * @param identityToken equal for two processes only if the second proves that the first is dead
 * @param generation rises with each replacement, and stays the same across a restart
 * @param isChallenged whether a starting coordinator has asked the process to show that it is alive
 * @param answerCount rises with each such answer
 */
public record CoordinatorRecord(
    NodeInfo node,
    String identityToken,
    int generation,
    Admission admission,
    boolean isChallenged,
    int answerCount) {
  public CoordinatorRecord(
      NodeInfo node, String identityToken, int generation, Admission admission) {
    this(node, identityToken, generation, admission, false, 0);
  }

  /** Whether the process may confirm revocations. The order is part of the stored format. */
  public enum Admission {
    /** Workers no longer count any earlier generation of the slot. */
    ADMITTED,
    /** A replacement that waits until a majority of admitted coordinators knows of it. */
    PENDING,
    /** A replacement that waits for a delay, because no such majority is left. */
    TAKEOVER
  }

  public boolean isAdmitted() {
    return admission == Admission.ADMITTED;
  }

  public CoordinatorRecord withAdmission(Admission newAdmission) {
    return new CoordinatorRecord(
        node, identityToken, generation, newAdmission, isChallenged, answerCount);
  }

  public CoordinatorRecord addChallenge() {
    return new CoordinatorRecord(node, identityToken, generation, admission, true, answerCount);
  }

  public CoordinatorRecord answerChallenge() {
    return new CoordinatorRecord(
        node, identityToken, generation, admission, false, answerCount + 1);
  }
}
