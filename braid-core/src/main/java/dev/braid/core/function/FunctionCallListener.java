package dev.braid.core.function;

/** Observes the calls of user-defined code, on the calling thread. Calls can be nested. */
public interface FunctionCallListener {
  FunctionCallListener NONE = new FunctionCallListener() {};

  default void handleCallStart() {}

  default void handleCallEnd() {}
}
