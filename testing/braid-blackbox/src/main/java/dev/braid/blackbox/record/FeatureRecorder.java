package dev.braid.blackbox.record;

/** The clients of one {@link Feature}. */
interface FeatureRecorder {
  void startClients(ClientThreads threads);

  /** Returns whether the clients have seen all of {@code input}, after the load has ended. */
  boolean hasConverged(InputScan input) throws InterruptedException;

  /** Records the final reads, after the clients' threads have stopped. */
  void finishRecording() throws Exception;
}
