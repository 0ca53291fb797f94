package dev.braid.server.api;

/** The answer of a node's readiness probe. */
public enum Readiness {
  READY,
  /** A worker holds no lease, or a coordinator grants none. */
  NOT_READY,
  /** It refuses reads or status requests, because it cannot reach workers that have tasks. */
  CUT_OFF;

  public static Readiness of(boolean isReady, boolean isCutOff) {
    if (isCutOff) {
      return CUT_OFF;
    }
    return isReady ? READY : NOT_READY;
  }
}
