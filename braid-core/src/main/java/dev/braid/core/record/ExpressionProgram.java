package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import dev.braid.core.plan.CandidateIndex;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.Operation;
import dev.braid.core.plan.ViewPlan;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions as a flat list of steps, operands first. Equal expressions share one step,
 * also across views. Inputs and literals need no step.
 */
final class ExpressionProgram {
  /** The program that evaluates the expressions that do not depend on {@code ordinal}. */
  private record Enclosure(ExpressionProgram program, Expression ordinal) {}

  private final Map<Expression, Node> nodes = new HashMap<>();
  private final List<Node> failedNodes = new ArrayList<>();
  private final List<Value> computedValues = new ArrayList<>();
  private final List<TextOperator> textOperators = new ArrayList<>();
  private final List<EpochReader> epochReaders = new ArrayList<>();

  /** By an array and a subscript. */
  private final Map<List<Expression>, ElementDecoder> elementDecoders = new LinkedHashMap<>();

  /** The nodes of the steps that run the {@link #elementDecoders}. */
  private final Map<List<Expression>, Node> elementStepNodes = new HashMap<>();

  private final List<ExpressionProgram> innerPrograms = new ArrayList<>(0);
  private final @Nullable Enclosure enclosure;
  private final WorkLimit workLimit = new WorkLimit();
  private final RecordWork recordWork;
  private Runnable[] steps = new Runnable[8];
  private int stepCount;

  private final Function<Expression, @Nullable Value> inputFinder;
  private final InputRules rules;

  /**
   * Creates an empty program.
   *
   * @param inputFinder returns the holder in which the caller stores an expression's value, or null
   *     if the program has to compute it; it is called once for each distinct expression
   * @param rules determine which spellings of a time a CAST accepts
   */
  ExpressionProgram(Function<Expression, @Nullable Value> inputFinder, InputRules rules) {
    this(inputFinder, rules, null);
  }

  private ExpressionProgram(
      Function<Expression, @Nullable Value> inputFinder,
      InputRules rules,
      @Nullable Enclosure enclosure) {
    this.enclosure = enclosure;
    this.inputFinder = inputFinder;
    this.rules = rules;
    this.recordWork =
        enclosure == null
            ? new RecordWork(rules.isAtLeast(InputRules.V6))
            : enclosure.program.recordWork;
  }

  /** Creates an empty program over the columns of the record that {@code decoder} has decoded. */
  ExpressionProgram(RecordDecoder decoder) {
    this(
        expression ->
            expression instanceof Expression.ColumnReference column
                ? decoder.getColumnValue(column.index())
                : expression instanceof Expression.RecordValue ? decoder.getRecordValue() : null,
        decoder.getRules());
  }

  /** Returns a program that runs after this one, once for each {@code subscript} of an UNNEST. */
  ExpressionProgram addInnerProgram(Expression.Ordinal ordinal, Value subscript) {
    ExpressionProgram inner =
        new ExpressionProgram(
            expression -> expression.equals(ordinal) ? subscript : null,
            rules,
            new Enclosure(this, ordinal));
    innerPrograms.add(inner);
    return inner;
  }

  /** Returns the node in which {@link #evaluateExpressions} leaves the expression's value. */
  Node addExpression(Expression expression) {
    if (enclosure != null && !Expression.containsPart(expression, enclosure.ordinal::equals)) {
      return enclosure.program.addExpression(expression);
    }
    Node node = nodes.get(expression);
    if (node == null) {
      node = compileExpression(expression);
      nodes.put(expression, node);
    }
    return node;
  }

  /** Adds an expression whose value goes into a key or a row, where a number has 64 bits. */
  Node addStoredValue(Expression expression) {
    boolean mayBeWide =
        Expression.containsPart(
            expression,
            part ->
                part instanceof Expression.Call call
                    && call.operation().getGroup() == Operation.Group.ARITHMETIC);
    return addExpression(
        mayBeWide ? Expression.Call.of(Operation.CHECK_64_BITS, expression) : expression);
  }

  /** Makes the steps of all expressions of {@code plan} count as the work of {@code view}. */
  void addViewWork(int view, ViewPlan plan) {
    recordWork.addView(view);
    plan.listRecordExpressions().forEach(each -> addExpression(each).addViews(1L << view));
  }

  RecordWork getRecordWork() {
    return recordWork;
  }

  /** Evaluates every added expression on the current inputs, and returns whether any has failed. */
  boolean evaluateExpressions() {
    if (enclosure == null) {
      if (recordWork.isCostly()) {
        clearComputedValues();
      }
      recordWork.startRecord();
    }
    while (!failedNodes.isEmpty()) {
      failedNodes.remove(failedNodes.size() - 1).value.failure = null;
    }
    for (int index = 0; index < stepCount; index++) {
      steps[index].run();
    }
    return !failedNodes.isEmpty();
  }

  /** An inner program needs this call before each record's first row. */
  void resetWorkLimit() {
    workLimit.startRecord();
  }

  void collectEpochCounts(String scope, EpochUnitCheck check) {
    for (int index = 0; index < epochReaders.size(); index++) {
      check.addCounts(
          "CAST to TIMESTAMP number %s of %s".formatted(index + 1, scope), epochReaders.get(index));
    }
    elementDecoders.values().forEach(decoder -> decoder.getColumns().collectEpochCounts(check));
    for (int index = 0; index < innerPrograms.size(); index++) {
      innerPrograms
          .get(index)
          .collectEpochCounts("UNNEST number %s of %s".formatted(index + 1, scope), check);
    }
  }

  void clearComputedValues() {
    computedValues.forEach(Value::clearValue);
    textOperators.forEach(TextOperator::releaseBuffer);
    elementDecoders.values().forEach(decoder -> decoder.getColumns().clearValues());
    innerPrograms.forEach(ExpressionProgram::clearComputedValues);
  }

  /** Returns the operands that get a node. The literals of an IN list stay in the shared plan. */
  static List<Expression> listCompiledOperands(Expression expression) {
    return expression instanceof Expression.In in
        ? Stream.concat(
                Stream.of(in.operand()), in.indexCandidates().getComputedCandidates().stream())
            .toList()
        : expression.listOperands();
  }

  private Node compileExpression(Expression expression) {
    Value input = inputFinder.apply(expression);
    if (input != null) {
      return new Node(expression, input);
    }
    Node[] operands =
        listCompiledOperands(expression).stream().map(this::addExpression).toArray(Node[]::new);
    if (expression instanceof Expression.ArrayElement element) {
      return compileElement(element, operands);
    }
    Node node = new Node(expression, new Value(), operands);
    if (expression instanceof Expression.TextLiteral text) {
      node.value.setText(text.value());
    } else if (expression instanceof Expression.NumberLiteral number) {
      node.value.setNumber(number.value());
    } else if (!(expression instanceof Expression.NullLiteral)) {
      Value[] values = Arrays.stream(operands).map(operand -> operand.value).toArray(Value[]::new);
      computedValues.add(node.value);
      addStep(
          node,
          compileStep(expression, values, node),
          enclosure == null && WorkLimit.isBoundedByLiterals(expression)
              ? null
              : WorkLimit.createEstimator(expression, values),
          () -> failNode(node, WorkLimit.FAILURE));
    }
    return node;
  }

  private void failNode(Node node, String failure) {
    node.value.isNull = true;
    node.value.failure = failure;
    failedNodes.add(node);
  }

  private void addStep(
      Node node, Runnable step, @Nullable LongSupplier workBytes, Runnable onExceeded) {
    steps = ObjectArrays.grow(steps, stepCount + 1);
    steps[stepCount++] = workBytes == null ? step : limitStep(node, step, workBytes, onExceeded);
  }

  /** Returns a step that runs {@code onExceeded} in place of {@code step} beyond a limit. */
  private Runnable limitStep(
      Node node, Runnable step, LongSupplier workBytes, Runnable onExceeded) {
    LongPredicate stepCounter =
        enclosure != null && rules.isAtLeast(InputRules.V5) ? workLimit.createCounter() : null;
    return () -> {
      long byteCount = workBytes.getAsLong();
      if ((stepCounter == null || stepCounter.test(byteCount))
          && recordWork.tryAddBytes(node.getViews(), byteCount)) {
        step.run();
      } else {
        onExceeded.run();
      }
    };
  }

  /** All columns of one element share the step that decodes it. */
  private Node compileElement(Expression.ArrayElement element, Node[] operands) {
    JsonArray array = Objects.requireNonNull(operands[0].value.array);
    Value subscript = operands[1].value;
    ElementDecoder decoder =
        elementDecoders.computeIfAbsent(element.listOperands(), unused -> array.createDecoder());
    Node node = new Node(element, decoder.getColumns().getColumnValue(element.column()), operands);
    Node stepNode = elementStepNodes.putIfAbsent(element.listOperands(), node);
    if (stepNode != null) {
      node.shareStep(stepNode);
    } else {
      addStep(
          node,
          () -> {
            // An array with an invalid element is NULL, so this returns no reason.
            array.decodeElement(subscript.isNull ? 0 : subscript.number, decoder);
            if (decoder.getColumns().hasInvalidValue()) {
              failedNodes.add(node);
            }
          },
          () -> array.measureElement(subscript.isNull ? 0 : subscript.number),
          () -> {
            decoder.getColumns().setAllFailed(WorkLimit.FAILURE);
            failedNodes.add(node);
          });
    }
    return node;
  }

  private Runnable compileStep(Expression expression, Value[] operands, Node node) {
    Value result = node.value;
    if (expression instanceof Expression.Call call) {
      return compileCall(bindOperation(call, operands, node), operands, node);
    }
    if (expression instanceof Expression.UserCall call) {
      return compileCall(new UserOperator(call.function(), operands, result), operands, node);
    }
    if (expression instanceof Expression.Comparison comparison) {
      return compileComparison(comparison, operands[0], operands[1], result);
    }
    if (expression instanceof Expression.In in) {
      return compileIn(in, operands, result);
    }
    if (expression instanceof Expression.And || expression instanceof Expression.Or) {
      return compileConnective(operands, expression instanceof Expression.Or, result);
    }
    if (expression instanceof Expression.Not) {
      return () -> {
        result.setBoolean(operands[0].number == 0);
        result.isNull = operands[0].isNull;
      };
    }
    if (expression instanceof Expression.IsNull) {
      return () -> result.setBoolean(operands[0].isNull);
    }
    if (expression instanceof Expression.AtTimeZone zoned) {
      return compileCall(new TimeZoneOperator(zoned.table(), operands, result), operands, node);
    }
    if (expression instanceof Expression.TryCast || expression instanceof Expression.WindowEnd) {
      return () -> result.copyFrom(operands[0]);
    }
    if (expression instanceof Expression.Case) {
      return compileCase(operands, result);
    }
    if (expression instanceof Expression.Extremum extremum) {
      return compileExtremum(extremum, operands, result);
    }
    if (expression instanceof Expression.Coalesce) {
      return compileCoalesce(operands, result);
    }
    throw new IllegalArgumentException(expression + " is not an input of this program");
  }

  private Operator bindOperation(Expression.Call call, Value[] arguments, Node node) {
    Value result = node.value;
    return switch (call.operation().getGroup()) {
      case ARITHMETIC -> new ArithmeticOperator(call.operation(), arguments, result);
      case CONVERSION -> {
        ConversionOperator operator =
            new ConversionOperator(call.operation(), arguments, result, rules);
        if (call.operation() == Operation.CONVERT_EPOCH) {
          epochReaders.add(operator.getEpochReader());
        }
        yield operator;
      }
      case BLOB -> new BlobOperator(call.operation(), arguments, result);
      case TEXT -> {
        TextOperator operator = new TextOperator(call.operation(), arguments, node, recordWork);
        textOperators.add(operator);
        yield operator;
      }
      case CALENDAR -> new CalendarOperator(call.operation(), arguments, result);
    };
  }

  private Runnable compileCall(Operator operator, Value[] arguments, Node node) {
    return () -> {
      for (Value argument : arguments) {
        if (argument.isNull) {
          node.value.isNull = true;
          return;
        }
      }
      String failure = operator.computeResult();
      if (failure != null) {
        failNode(node, failure);
      }
    };
  }

  private static Runnable compileComparison(
      Expression.Comparison comparison, Value left, Value right, Value result) {
    ComparisonOperator operator = comparison.operator();
    ColumnType type = comparison.operandType();
    if (operator == ComparisonOperator.EQUAL
        && comparison.right() instanceof Expression.TextLiteral
        && right.length <= Long.BYTES) {
      return compileShortTextEquality(left, right, result);
    }
    return () -> {
      if (left.isNull || right.isNull) {
        result.isNull = true;
      } else {
        result.setBoolean(operator.acceptsOrder(compareValues(type, left, right)));
      }
    };
  }

  /** The usual filter. It has no branch on the text, which the processor could not predict. */
  private static Runnable compileShortTextEquality(Value operand, Value literal, Value result) {
    int length = literal.length;
    long mask = ByteWords.createByteMask(length);
    long word = ByteWords.readWord(literal.bytes, 0);
    return () -> {
      long difference =
          ((ByteWords.readWord(operand.bytes, operand.offset) ^ word) & mask)
              | (operand.length ^ length);
      result.number = ((difference - 1) & ~difference) >>> (Long.SIZE - 1);
      result.isNull = operand.isNull;
    };
  }

  private static Runnable compileIn(Expression.In in, Value[] operands, Value result) {
    ColumnType type = in.operandType();
    CandidateIndex literals = in.indexCandidates();
    return () -> {
      if (!operands[0].isNull && containsValue(literals, type, operands[0])) {
        result.setBoolean(true);
        return;
      }
      result.setBoolean(false);
      result.isNull = operands[0].isNull || literals.containsNull();
      for (int index = 1; index < operands.length; index++) {
        if (operands[0].isNull || operands[index].isNull) {
          result.isNull = true;
        } else if (compareValues(type, operands[0], operands[index]) == 0) {
          result.setBoolean(true);
          return;
        }
      }
    };
  }

  private static boolean containsValue(CandidateIndex literals, ColumnType type, Value value) {
    return type == ColumnType.VARCHAR
        ? literals.containsText(value.bytes, value.offset, value.getEnd())
        : value.wide == null && literals.containsNumber(value.number);
  }

  /** Compiles AND, which one false operand decides, or OR, which one true operand decides. */
  private static Runnable compileConnective(Value[] operands, boolean decidingValue, Value result) {
    return () -> {
      result.setBoolean(!decidingValue);
      for (Value operand : operands) {
        if (operand.isNull) {
          result.isNull = true;
        } else if (operand.isTrue() == decidingValue) {
          result.setBoolean(decidingValue);
          return;
        }
      }
    };
  }

  private static Runnable compileCoalesce(Value[] operands, Value result) {
    return () -> {
      int index = 0;
      while (index + 1 < operands.length && operands[index].isNull) {
        index++;
      }
      result.copyFrom(operands[index]);
    };
  }

  private static Runnable compileCase(Value[] operands, Value result) {
    return () -> {
      int index = 0;
      while (index + 1 < operands.length && !operands[index].isTrue()) {
        index += 2;
      }
      result.copyFrom(operands[Math.min(index + 1, operands.length - 1)]);
    };
  }

  private static Runnable compileExtremum(
      Expression.Extremum extremum, Value[] operands, Value result) {
    ComparisonOperator operator = extremum.operator();
    ColumnType type = extremum.operandType();
    return () -> {
      Value best = operands[0];
      for (Value operand : operands) {
        if (best.isNull
            || (!operand.isNull && operator.acceptsOrder(compareValues(type, operand, best)))) {
          best = operand;
        }
      }
      result.copyFrom(best);
    };
  }

  private static int compareValues(ColumnType type, Value left, Value right) {
    if (type != ColumnType.VARCHAR) {
      return left.wide == null && right.wide == null
          ? Long.compare(left.number, right.number)
          : left.toBigInteger().compareTo(right.toBigInteger());
    }
    return Arrays.compareUnsigned(
        left.bytes, left.offset, left.getEnd(), right.bytes, right.offset, right.getEnd());
  }
}
