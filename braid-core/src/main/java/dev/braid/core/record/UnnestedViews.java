package dev.braid.core.record;

import dev.braid.core.plan.UnnestPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The views of one plan that have an UNNEST, by their index in the plan. */
final class UnnestedViews {
  /** The views share this memory equally. It affects no result. */
  private static final int MAX_TOTAL_BUFFER_BYTES = 1 << 20;

  private final Map<List<UnnestPlan>, UnnestLoop> loops = new LinkedHashMap<>();
  private final @Nullable UnnestedView[] views;

  UnnestedViews(List<ViewPlan> plans, IntPredicate isOmitted, ExpressionProgram recordProgram) {
    views = new UnnestedView[plans.size()];
    long viewCount = plans.stream().filter(plan -> !plan.unnests().isEmpty()).count();
    for (int index = 0; index < views.length; index++) {
      ViewPlan plan = plans.get(index);
      if (!plan.unnests().isEmpty() && !isOmitted.test(index)) {
        views[index] =
            loops
                .computeIfAbsent(plan.unnests(), unnests -> new UnnestLoop(unnests, recordProgram))
                .addView(index, plan, (int) (MAX_TOTAL_BUFFER_BYTES / viewCount));
      }
    }
  }

  boolean isEmpty() {
    return loops.isEmpty();
  }

  /** Returns null if the view at {@code index} has no UNNEST. */
  @Nullable UnnestedView findView(int index) {
    return views[index];
  }

  void expandRecord(boolean hasFailure) {
    for (UnnestLoop loop : loops.values()) {
      loop.expandRecord(hasFailure);
    }
  }

  /** Must follow the calls of {@link UnnestedView#emitDeltas} for a record. */
  void emitUnbufferedDeltas(boolean hasFailure) {
    for (UnnestLoop loop : loops.values()) {
      loop.emitUnbufferedDeltas(hasFailure);
    }
  }

  void releaseArrays() {
    for (UnnestedView view : views) {
      if (view != null) {
        view.releaseArrays();
      }
    }
  }
}
