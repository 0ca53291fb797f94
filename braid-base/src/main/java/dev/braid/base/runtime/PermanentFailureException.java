package dev.braid.base.runtime;

/**
 * An assumption that exactness rests on has failed, and a restart would not help: input offsets
 * were deleted, a topic was recreated, or every checkpoint is corrupt. The task stops, and the
 * operator sees the message.
 */
public final class PermanentFailureException extends RuntimeException {
  private final transient Diagnosis diagnosis;

  public PermanentFailureException(String message) {
    this(message, Diagnosis.EXTERNAL);
  }

  public PermanentFailureException(String message, Throwable cause) {
    this(message, Diagnosis.EXTERNAL, cause);
  }

  public PermanentFailureException(String message, Diagnosis diagnosis) {
    super(message);
    this.diagnosis = diagnosis;
  }

  public PermanentFailureException(String message, Diagnosis diagnosis, Throwable cause) {
    super(message, cause);
    this.diagnosis = diagnosis;
  }

  public Diagnosis getDiagnosis() {
    return diagnosis;
  }

  public PermanentFailureException withDiagnosis(Diagnosis newDiagnosis) {
    return new PermanentFailureException(String.valueOf(getMessage()), newDiagnosis, this);
  }
}
