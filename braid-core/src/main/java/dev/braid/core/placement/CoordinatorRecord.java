package dev.braid.core.placement;

/**
 * The process that holds one coordinator slot.
 *
 * @param identityToken equal for two processes only if the second proves that the first is dead
 * @param generation rises with each replacement, and stays the same across a restart
 */
public record CoordinatorRecord(
    NodeInfo node, String identityToken, int generation, Admission admission) {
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
    return new CoordinatorRecord(node, identityToken, generation, newAdmission);
  }
}
