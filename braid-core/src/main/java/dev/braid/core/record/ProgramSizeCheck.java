package dev.braid.core.record;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.ViewPlan;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Limits the memory of the {@link ExpressionProgram} that each source task compiles for itself. */
public final class ProgramSizeCheck {
  /** The size of a map entry, a {@link Node}, a {@link Value} and a step. */
  private static final int EXPRESSION_BYTES = 160;

  private static final int OPERAND_BYTES = 8;

  /** A program up to this size is accepted for any number of partitions. */
  private static final long MAX_UNCHECKED_BYTES = 1 << 20;

  /** The fixed part of a worker's reserve. Coordinators do not know the workers' heap sizes. */
  private static final long MAX_WORKER_BYTES = 64 << 20;

  private final Set<Expression> expressions = new HashSet<>();
  private long programBytes;

  private ProgramSizeCheck() {}

  /**
   * Checks the new {@code views} of a submission or an update.
   *
   * @throws IllegalArgumentException if the programs of one worker's sources exceed the limit
   */
  public static void checkViews(List<ViewPlan> views, int partitionCount, int workerCount) {
    ProgramSizeCheck check = new ProgramSizeCheck();
    views.forEach(view -> view.listRecordExpressions().forEach(check::addExpression));
    int sourceCount = (partitionCount - 1) / Math.max(1, workerCount) + 1;
    if (check.programBytes > Math.max(MAX_UNCHECKED_BYTES, MAX_WORKER_BYTES / sourceCount)) {
      throw new IllegalArgumentException(
          "the views' expressions take about %d bytes in each of a worker's %d source tasks, but the limit for a worker is %d; replace long OR chains and CASE expressions with IN lists, or add workers"
              .formatted(check.programBytes, sourceCount, MAX_WORKER_BYTES));
    }
  }

  private void addExpression(Expression expression) {
    if (expressions.add(expression)) {
      List<Expression> operands = ExpressionProgram.listCompiledOperands(expression);
      programBytes += EXPRESSION_BYTES + (long) OPERAND_BYTES * operands.size();
      if (expression instanceof Expression.TextLiteral text) {
        programBytes += text.value().getBytes(StandardCharsets.UTF_8).length;
      }
      operands.forEach(this::addExpression);
    }
  }
}
