package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.WindowPlan;
import org.jspecify.annotations.Nullable;

/** Finds the windows of one view that contain the current record. */
final class WindowAssigner {

  /** The value of the last key column: the start of the record's latest window. */
  final Value latestStart = new Value();

  private final WindowPlan plan;
  private final int windowCount;
  private final Value time;
  private final DeltaEvaluator evaluator;
  private final String reasonPrefix;

  WindowAssigner(
      String viewName, WindowPlan plan, ExpressionProgram program, DeltaEvaluator evaluator) {
    this.evaluator = evaluator;
    this.plan = plan;
    this.windowCount = plan.countWindowsPerEvent();
    this.time = program.addStoredValue(plan.time()).value;
    this.reasonPrefix = "in view " + viewName + ": ";
  }

  /** Sets {@link #latestStart}. Returns null, or the reason to reject the record. */
  @Nullable String assignWindows() {
    if (time.isNull || !WindowKey.isValidTime(time.number)) {
      return reasonPrefix
          + "the window's time is "
          + (time.isNull ? "NULL" : "outside the years 1 to 9999");
    }
    latestStart.setNumber(plan.findLatestStart(time.number));
    return null;
  }

  /** Returns null, or the reason to reject a record whose copies for all windows are too large. */
  @Nullable String checkSize(int keyLength) {
    if (windowCount == 1) {
      return null;
    }
    evaluator.evaluateDelta();
    long sizeBytes = keyLength;
    for (byte[] blob : evaluator.getBlobs()) {
      sizeBytes += blob == null ? 0 : blob.length;
    }
    return sizeBytes * windowCount <= RecordLimits.MAX_DELTA_BYTES
        ? null
        : reasonPrefix
            + "the key and values of %s windows exceed the limit of %s bytes"
                .formatted(windowCount, RecordLimits.MAX_DELTA_BYTES);
  }

  /** Emits the delta for each window before the latest, whose encoded {@code key} it overwrites. */
  void emitEarlierWindows(
      int view, ByteWriter key, long[] delta, byte[][] blobs, DeltaConsumer deltas) {
    if (windowCount == 1 || deltas.usesPanes(view)) {
      return;
    }
    for (int index = 1; index < windowCount; index++) {
      WindowKey.replaceStart(key, latestStart.number - index * plan.slideMillis());
      deltas.acceptDelta(view, key.getArray(), 0, key.size(), delta, blobs);
    }
  }
}
