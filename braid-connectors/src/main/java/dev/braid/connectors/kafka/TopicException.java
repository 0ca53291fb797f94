package dev.braid.connectors.kafka;

import org.jspecify.annotations.Nullable;

/** A job cannot use one of its topics. The message is for the user who submitted the job. */
public final class TopicException extends Exception {
  private final boolean isTransient;

  TopicException(String message, boolean isTransient, @Nullable Throwable cause) {
    super(message, cause);
    this.isTransient = isTransient;
  }

  static TopicException ofRefusal(String message) {
    return new TopicException(message, /* isTransient= */ false, null);
  }

  /** Returns true if Kafka was unavailable, so that the same submission may succeed later. */
  public boolean isTransient() {
    return isTransient;
  }
}
