package dev.braid.server.runtime;

/** An event loop or a function is stuck in one call. The stack trace is that of its thread. */
final class HungLoopException extends IllegalStateException {
  private final long threadId;

  HungLoopException(Thread thread, String symptom, long durationMillis) {
    super(symptom + " for " + durationMillis + " ms");
    threadId = thread.getId();
    setStackTrace(thread.getStackTrace());
  }

  long getThreadId() {
    return threadId;
  }
}
