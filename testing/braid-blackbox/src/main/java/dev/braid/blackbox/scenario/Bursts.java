package dev.braid.blackbox.scenario;

import dev.braid.blackbox.record.ClientThreads;
import dev.braid.blackbox.record.ClientThreads.Step;

/**
 * Bursts of bulk events in the first partition. Each makes the tasks checkpoint, so that faults
 * meet many checkpoints, compactions and deletions.
 */
public final class Bursts {
  private static final int BURST_EVENT_COUNT = 110_000;
  private static final long INTERVAL_MILLIS = 2000;

  private Bursts() {}

  public static void runWithBursts(LocalRun run, Step action) throws Exception {
    BulkEvents events = new BulkEvents(run);
    ClientThreads threads = new ClientThreads();
    threads.startLoop("bursts", INTERVAL_MILLIS, () -> events.writeEvents(1, BURST_EVENT_COUNT));
    try {
      action.run();
    } finally {
      threads.stopLoops();
    }
    events.checkRows();
  }
}
