package dev.braid.server.runtime;

/** An event loop has stopped running its inbox. The stack trace is that of the loop's thread. */
final class HungLoopException extends IllegalStateException {
  private final long threadId;

  HungLoopException(Thread thread, long durationMillis) {
    super(
        "event loop %s has not run its inbox for %d ms"
            .formatted(thread.getName(), durationMillis));
    threadId = thread.getId();
    setStackTrace(thread.getStackTrace());
  }

  long getThreadId() {
    return threadId;
  }
}
