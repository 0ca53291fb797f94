package dev.braid.core.edge;

import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.SourceProgress;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The frames that a recovering task has received and not applied, in order. Applying them in the
 * task's steps, and not on arrival, keeps a replay from delaying the other tasks of its event loop.
 * Credit bounds their bytes.
 */
final class DeferredFrames {
  /** Notices need no credit, and a task without a lease gets no steps. */
  private static final int MAX_FRAME_COUNT = 4096;

  private static final int MAX_BYTES_PER_STEP = 64 << 10;

  /** Applies a frame, which may belong to a subscription that has ended since it arrived. */
  interface Applier {
    void applyFrame(int partition, DeltaFrame frame, SourceProgress progress);
  }

  private record Entry(int partition, DeltaFrame frame, SourceProgress progress) {}

  private final Applier applier;
  private final Queue<Entry> entries = new ArrayDeque<>(0);

  DeferredFrames(Applier applier) {
    this.applier = applier;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void addFrame(int partition, DeltaFrame frame, SourceProgress progress) {
    if (entries.size() == MAX_FRAME_COUNT) {
      applyFirstFrame();
    }
    entries.add(new Entry(partition, frame.copyDeltas(), progress));
  }

  void applyFrames() {
    for (int sizeBytes = 0; sizeBytes < MAX_BYTES_PER_STEP && !entries.isEmpty(); ) {
      sizeBytes += applyFirstFrame();
    }
  }

  private int applyFirstFrame() {
    Entry entry = entries.remove();
    int sizeBytes = entry.frame().deltas().getRemaining();
    applier.applyFrame(entry.partition(), entry.frame(), entry.progress());
    return sizeBytes;
  }
}
