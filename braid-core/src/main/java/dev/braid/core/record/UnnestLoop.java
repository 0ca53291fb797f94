package dev.braid.core.record;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.UnnestPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.Arrays;
import java.util.List;

/** Produces a record's rows for all views with the same joins, so each element is decoded once. */
final class UnnestLoop {
  private record Level(Node array, boolean isOuter, Value subscript, ExpressionProgram program) {}

  private final Level[] levels;
  private final int[] rowCounts;
  private UnnestedView[] views = {};

  UnnestLoop(List<UnnestPlan> unnests, ExpressionProgram recordProgram) {
    levels = new Level[unnests.size()];
    rowCounts = new int[levels.length];
    ExpressionProgram program = recordProgram;
    for (int index = 0; index < levels.length; index++) {
      Node array = program.addExpression(unnests.get(index).array());
      Value subscript = new Value();
      program = program.addInnerProgram(new Expression.Ordinal(index), subscript);
      levels[index] = new Level(array, unnests.get(index).outer(), subscript, program);
    }
  }

  UnnestedView addView(int viewIndex, ViewPlan plan, int maxBufferBytes) {
    UnnestedView view =
        new UnnestedView(viewIndex, plan, levels[levels.length - 1].program, maxBufferBytes);
    views = Arrays.copyOf(views, views.length + 1);
    views[views.length - 1] = view;
    return view;
  }

  /**
   * Runs after the record's own program. {@code hasFailure} is true if a value of it has failed.
   */
  void expandRecord(boolean hasFailure) {
    for (UnnestedView view : views) {
      view.startRecord();
    }
    expandLevels(hasFailure);
  }

  /** Produces the rows again, for the accepting views whose buffers could not hold them. */
  void emitUnbufferedDeltas(boolean hasFailure) {
    for (UnnestedView view : views) {
      view.startSecondPass();
    }
    if (needsRows()) {
      levels[0].program.getRecordWork().resetViewCounts();
      expandLevels(hasFailure);
    }
  }

  private void expandLevels(boolean hasFailure) {
    Arrays.fill(rowCounts, 0);
    for (Level level : levels) {
      level.program.resetWorkLimit();
    }
    expandLevel(0, hasFailure);
  }

  private void expandLevel(int index, boolean hasFailure) {
    Level level = levels[index];
    String failure = hasFailure ? level.array.findFailure() : null;
    int length = level.array.value.isNull ? 0 : (int) level.array.value.number;
    int rowCount = level.isOuter ? Math.max(1, length) : length;
    rowCounts[index] += rowCount;
    if (rowCounts[index] > RecordLimits.MAX_ARRAY_LENGTH) {
      failure =
          "UNNEST exceeds the limit of " + RecordLimits.MAX_ARRAY_LENGTH + " rows for one record";
    }
    if (failure != null) {
      for (UnnestedView view : views) {
        view.rejectRecord(failure);
      }
    }
    for (int subscript = 1; subscript <= rowCount && needsRows(); subscript++) {
      level.subscript.number = subscript;
      level.subscript.isNull = length == 0;
      boolean hasRowFailure = level.program.evaluateExpressions() || hasFailure;
      if (index + 1 < levels.length) {
        for (UnnestedView view : views) {
          view.checkWork();
        }
        expandLevel(index + 1, hasRowFailure);
      } else {
        for (UnnestedView view : views) {
          view.addRow(hasRowFailure);
        }
      }
    }
  }

  private boolean needsRows() {
    for (UnnestedView view : views) {
      if (view.needsRows()) {
        return true;
      }
    }
    return false;
  }
}
