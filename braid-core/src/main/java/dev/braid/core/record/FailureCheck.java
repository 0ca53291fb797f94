package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a view needs the value of an expression that has failed on a record. */
final class FailureCheck {
  /** A filter, and the values that are needed only where it is true. */
  private record Guard(Node condition, Node[] dependents) {
    @Nullable String findFailure() {
      String reason = condition.findFailure();
      int dependentCount = condition.value.isTrue() ? dependents.length : 0;
      for (int index = 0; reason == null && index < dependentCount; index++) {
        reason = dependents[index].findFailure();
      }
      return reason;
    }
  }

  private final String viewName;
  private final Guard keyGuard;
  private final List<Guard> aggregateGuards = new ArrayList<>();

  /** Null unless the view has {@code delete_when}. */
  private @Nullable Node erasureCondition;

  FailureCheck(ViewPlan view, ExpressionProgram program) {
    viewName = view.name();
    keyGuard = createGuard(view.filter(), view.listKeyInputs(), program);
    for (Aggregate aggregate : view.aggregates()) {

      Guard guard = createGuard(aggregate.filter(), aggregate.listArguments(), program);
      aggregateGuards.add(guard);
      if (aggregate.function() == Aggregate.Function.ERASURE) {
        erasureCondition = guard.condition;
      }
    }
  }

  /** Returns null, or the reason to reject the current record. */
  @Nullable String findFailure() {
    String reason = keyGuard.findFailure();
    int guardCount = keyGuard.condition.value.isTrue() && !isErasure() ? aggregateGuards.size() : 0;
    for (int index = 0; reason == null && index < guardCount; index++) {
      reason = aggregateGuards.get(index).findFailure();
    }
    return reason == null ? null : formatReason(reason);
  }

  String formatReason(String reason) {
    return "in view " + viewName + ": " + reason;
  }

  private boolean isErasure() {
    return erasureCondition != null
        && erasureCondition.value.isTrue()
        && erasureCondition.findFailure() == null;
  }

  private static Guard createGuard(
      Expression condition, List<Expression> dependents, ExpressionProgram program) {
    return new Guard(
        program.addExpression(condition),
        dependents.stream().map(program::addStoredValue).toArray(Node[]::new));
  }
}
