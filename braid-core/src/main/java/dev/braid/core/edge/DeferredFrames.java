package dev.braid.core.edge;

import dev.braid.base.memory.PoolAccount;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.SourceProgress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * The frames that a task has received and not applied, in order. A recovering task applies them in
 * its steps, and not on arrival, so that a replay does not delay the other tasks of its event loop.
 * A task whose store is full keeps them until it has room: each source may send one frame beyond
 * its credit, and rows take about ten times the bytes of their deltas.
 */
final class DeferredFrames {
  /** Notices need no credit, and a task without a lease gets no steps. */
  private static final int MAX_FRAME_COUNT = 4096;

  private static final int MAX_BYTES_PER_STEP = 64 << 10;

  /** The heap that an entry takes beside its deltas. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Applies a frame, which may belong to a subscription that has ended since it arrived. */
  interface Applier {
    void applyFrame(int partition, DeltaFrame frame, SourceProgress progress);
  }

  private record Entry(int partition, DeltaFrame frame, SourceProgress progress) {}

  private final Applier applier;
  private final BooleanSupplier isStoreFull;
  private final InputAllowance allowance;
  private final PoolAccount memory;
  private final Queue<Entry> entries = new ArrayDeque<>(0);
  private boolean isBlocked;

  DeferredFrames(Applier applier, BooleanSupplier isStoreFull, PoolAccount memory) {
    this.applier = applier;
    this.isStoreFull = isStoreFull;
    this.allowance = new InputAllowance(isStoreFull);
    this.memory = memory;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether the store had no room for the first frame at the last attempt. */
  boolean isBlocked() {
    return isBlocked && !entries.isEmpty();
  }

  /** Returns whether the store had no room for the last frame with deltas, and is still full. */
  boolean isRefusingDeltas() {
    return isBlocked && isStoreFull.getAsBoolean();
  }

  /**
   * Applies the frame or queues it. Returns false if there is no memory for either.
   *
   * @param prefersQueue whether the frame should wait for a step even if the store has room
   */
  boolean offerFrame(
      int partition, DeltaFrame frame, SourceProgress progress, boolean prefersQueue) {
    if (entries.isEmpty() && !prefersQueue && tryApplyFrame(partition, frame, progress)) {
      return true;
    }
    while (entries.size() == MAX_FRAME_COUNT || !memory.tryReserve(computeMemoryBytes(frame))) {
      if (entries.isEmpty()) {
        return tryApplyFrame(partition, frame, progress);
      }
      if (!tryApplyFirstFrame()) {
        return false;
      }
    }
    entries.add(new Entry(partition, frame.copyDeltas(), progress));
    return true;
  }

  void applyFrames() {
    for (int sizeBytes = 0; sizeBytes < MAX_BYTES_PER_STEP && !entries.isEmpty(); ) {
      sizeBytes += entries.element().frame().deltas().getRemaining();
      if (!tryApplyFirstFrame()) {
        return;
      }
    }
  }

  private boolean tryApplyFirstFrame() {
    Entry entry = entries.element();
    int memoryBytes = computeMemoryBytes(entry.frame());
    if (!tryApplyFrame(entry.partition(), entry.frame(), entry.progress())) {
      return false;
    }
    entries.remove();
    memory.addBytes(-memoryBytes);
    return true;
  }

  private boolean tryApplyFrame(int partition, DeltaFrame frame, SourceProgress progress) {
    int sizeBytes = frame.deltas().getRemaining();
    if (sizeBytes > 0) {
      isBlocked = !allowance.hasRoom(sizeBytes);
      if (isBlocked) {
        return false;
      }
      allowance.recordFrame(sizeBytes);
    }
    applier.applyFrame(partition, frame, progress);
    return true;
  }

  private static int computeMemoryBytes(DeltaFrame frame) {
    return ENTRY_OVERHEAD_BYTES + frame.deltas().getRemaining();
  }
}
