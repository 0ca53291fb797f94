package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import org.jspecify.annotations.Nullable;

/** Builds one view's key and delta from the results of an {@link ExpressionProgram}. */
final class ViewEvaluator {
  private record Input(Value argument, Value filter, int word, boolean isSum) {}

  private final int viewIndex;
  private final KeyCodec keyCodec;
  private final Value filter;
  private final Value[] keyValues;
  private final Input[] inputs;
  private final long[] delta;
  private final ByteWriter key = new ByteWriter();

  ViewEvaluator(int viewIndex, ViewPlan view, ExpressionProgram program) {
    this.viewIndex = viewIndex;
    keyCodec = new KeyCodec(view);
    filter = program.addExpression(view.filter());
    keyValues =
        view.keyColumns().stream()
            .map(column -> program.addExpression(column.value()))
            .toArray(Value[]::new);
    inputs =
        view.aggregates().stream()
            .map(
                aggregate ->
                    new Input(
                        program.addExpression(aggregate.argument()),
                        program.addExpression(aggregate.filter()),
                        aggregate.word(),
                        aggregate.function() == Aggregate.Function.SUM))
            .toArray(Input[]::new);
    delta = new long[view.layout().getWidth()];
    delta[RowLayout.VERSION] = 1;
  }

  /** Encodes the current record's key. Returns null, or the reason to reject the record. */
  @Nullable String prepareKey() {
    if (!filter.isTrue()) {
      return null;
    }
    key.clear();
    return keyCodec.writeKey(keyValues, key) ? null : keyCodec.describeOversizedKey();
  }

  /** Emits the current record's delta, unless the view's filter excludes the record. */
  void emitDelta(DeltaConsumer deltas) {
    if (!filter.isTrue()) {
      return;
    }
    for (Input input : inputs) {
      long amount = input.isSum ? input.argument.number : 1;
      delta[input.word] = input.filter.isTrue() && !input.argument.isNull ? amount : 0;
    }
    deltas.acceptDelta(viewIndex, key.getArray(), 0, key.size(), delta);
  }
}
