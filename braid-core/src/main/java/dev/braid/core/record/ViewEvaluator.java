package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ViewPlan;
import org.jspecify.annotations.Nullable;

/** Builds one view's key from the results of an {@link ExpressionProgram}, and emits its delta. */
final class ViewEvaluator {
  private final int viewIndex;
  private final KeyCodec keyCodec;
  private final Value filter;
  private final Value[] keyValues;
  private final @Nullable WindowAssigner windows;
  private final @Nullable ErasureKeyCheck erasureCheck;
  private final long[] delta;
  private final byte[][] blobs;
  private final ByteWriter encodedKey = new ByteWriter();

  /** Whether the current record's key is the text of its only column, which is not copied. */
  private boolean isKeyText;

  ViewEvaluator(int viewIndex, ViewPlan view, ExpressionProgram program, DeltaEvaluator evaluator) {
    this.viewIndex = viewIndex;
    this.delta = evaluator.getDelta();
    this.blobs = evaluator.getBlobs();
    keyCodec = new KeyCodec(view);
    filter = program.addExpression(view.filter()).value;
    keyValues =
        view.listKeyInputs().stream()
            .map(input -> program.addStoredValue(input).value)
            .toArray(Value[]::new);
    erasureCheck = ErasureKeyCheck.tryCreate(view, program);
    windows =
        view.window() == null
            ? null
            : new WindowAssigner(view.name(), view.window(), program, evaluator);
    if (windows != null) {
      keyValues[keyValues.length - 1] = windows.latestStart;
    }
  }

  /** Encodes the current record's key. Returns null, or the reason to reject the record. */
  @Nullable String prepareKey() {
    String erasureFailure = erasureCheck == null ? null : erasureCheck.findFailure();
    if (erasureFailure != null) {
      return erasureFailure;
    }
    isKeyText = keyCodec.isOwnEncoding(keyValues[0]);
    if (isKeyText || !filter.isTrue()) {
      return null;
    }
    String reason = windows == null ? null : windows.assignWindows();
    if (reason != null) {
      return reason;
    }
    encodedKey.clear();
    if (!keyCodec.writeKey(keyValues, encodedKey)) {
      return keyCodec.describeOversizedKey();
    }
    return windows == null ? null : windows.checkSize(encodedKey.size());
  }

  /** Emits the current record's delta, unless the view's filter excludes the record. */
  void emitDelta(DeltaConsumer deltas) {
    if (filter.isTrue()) {
      Value text = keyValues[0];
      deltas.acceptDelta(
          viewIndex,
          isKeyText ? text.bytes : encodedKey.getArray(),
          isKeyText ? text.offset : 0,
          isKeyText ? text.length : encodedKey.size(),
          delta,
          blobs);
      if (windows != null) {
        windows.emitEarlierWindows(viewIndex, encodedKey, delta, blobs, deltas);
      }
    }
  }

  /** Emits a buffered delta, which is that of the latest window if the view has windows. */
  void emitBufferedDelta(
      byte[] key,
      int offset,
      int length,
      long[] words,
      byte[][] bufferedBlobs,
      DeltaConsumer deltas) {
    deltas.acceptDelta(viewIndex, key, offset, length, words, bufferedBlobs);
    if (windows != null) {
      encodedKey.clear();
      encodedKey.writeBytes(key, offset, length);
      windows.emitEarlierWindows(viewIndex, encodedKey, words, bufferedBlobs, deltas);
    }
  }
}
