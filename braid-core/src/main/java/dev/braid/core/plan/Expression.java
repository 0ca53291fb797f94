package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.braid.core.function.FunctionReference;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A type-checked function of one record or, in an {@link OutputColumn.Computed}, of one row.
 * Conditions follow SQL's three-valued logic. Every number is an integer: the compiler keeps track
 * of a DECIMAL's scale, and inserts the multiplications and divisions that change it.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Expression.ColumnReference.class, name = "column"),
  @JsonSubTypes.Type(value = Expression.TextLiteral.class, name = "text"),
  @JsonSubTypes.Type(value = Expression.NumberLiteral.class, name = "number"),
  @JsonSubTypes.Type(value = Expression.NullLiteral.class, name = "null"),
  @JsonSubTypes.Type(value = Expression.Comparison.class, name = "comparison"),
  @JsonSubTypes.Type(value = Expression.In.class, name = "in"),
  @JsonSubTypes.Type(value = Expression.And.class, name = "and"),
  @JsonSubTypes.Type(value = Expression.Or.class, name = "or"),
  @JsonSubTypes.Type(value = Expression.Not.class, name = "not"),
  @JsonSubTypes.Type(value = Expression.IsNull.class, name = "is_null"),
  @JsonSubTypes.Type(value = Expression.Coalesce.class, name = "coalesce"),
  @JsonSubTypes.Type(value = Expression.Case.class, name = "case"),
  @JsonSubTypes.Type(value = Expression.Extremum.class, name = "extremum"),
  @JsonSubTypes.Type(value = Expression.Call.class, name = "call"),
  @JsonSubTypes.Type(value = Expression.UserCall.class, name = "user_call"),
  @JsonSubTypes.Type(value = Expression.ArrayElement.class, name = "array_element"),
  @JsonSubTypes.Type(value = Expression.Ordinal.class, name = "ordinal"),
  @JsonSubTypes.Type(value = Expression.TryCast.class, name = "try_cast"),
  @JsonSubTypes.Type(value = Expression.AtTimeZone.class, name = "at_time_zone"),
  @JsonSubTypes.Type(value = Expression.RecordValue.class, name = "record_value"),
  @JsonSubTypes.Type(value = Expression.RowValue.class, name = "row_value"),
  @JsonSubTypes.Type(value = Expression.WindowStart.class, name = "window_start"),
  @JsonSubTypes.Type(value = Expression.WindowEnd.class, name = "window_end")
})
public sealed interface Expression {
  Expression TRUE = new NumberLiteral(1);
  Expression FALSE = new NumberLiteral(0);

  /** Returns the direct sub-expressions. */
  List<Expression> listOperands();

  /** Returns whether {@code expression} or any part of it satisfies {@code predicate}. */
  static boolean containsPart(Expression expression, Predicate<Expression> predicate) {
    return predicate.test(expression)
        || expression.listOperands().stream().anyMatch(operand -> containsPart(operand, predicate));
  }

  /** Returns the operands of nested ANDs, or else {@code condition} itself. */
  static Stream<Expression> streamConjuncts(Expression condition) {
    return condition instanceof And and
        ? and.operands().stream().flatMap(Expression::streamConjuncts)
        : Stream.of(condition);
  }

  /** An expression without operands. */
  sealed interface Leaf extends Expression {
    @Override
    default List<Expression> listOperands() {
      return List.of();
    }
  }

  /** The value of the source column at {@code index} in {@link SourcePlan#columns}. */
  record ColumnReference(int index) implements Leaf {}

  /**
   * A value in the element of {@code array} at {@code subscript}, which counts from 1. It is NULL
   * if there is no such element.
   *
   * @param column an index in the array's {@link SourceColumn#elementColumns}
   */
  record ArrayElement(Expression array, Expression subscript, int column) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return List.of(array, subscript);
    }
  }

  /** The current subscript of the join at index {@code level} in {@link ViewPlan#unnests}. */
  record Ordinal(int level) implements Leaf {}

  record TextLiteral(String value) implements Leaf {}

  /** A BIGINT, an unscaled DECIMAL, a TIMESTAMP in epoch milliseconds, or a BOOLEAN as 0 or 1. */
  record NumberLiteral(long value) implements Leaf {}

  record NullLiteral() implements Leaf {}

  /** The bytes of the record's value in Kafka. */
  record RecordValue() implements Leaf {}

  /** The last key column of a view that has a {@link WindowPlan}. */
  record WindowStart() implements Leaf {}

  /** The column {@code window_end}. It is {@code sum}, except in a merge of several windows. */
  record WindowEnd(Expression sum) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return List.of(sum);
    }
  }

  record Comparison(
      ComparisonOperator operator, ColumnType operandType, Expression left, Expression right)
      implements Expression {
    @Override
    public List<Expression> listOperands() {
      return List.of(left, right);
    }
  }

  record In(ColumnType operandType, Expression operand, List<Expression> candidates)
      implements Expression {
    public In {
      candidates = new CandidateList(operandType, candidates);
    }

    /** Returns the same index in every call. */
    public CandidateIndex indexCandidates() {
      return ((CandidateList) candidates).getIndex();
    }

    @Override
    public List<Expression> listOperands() {
      return Stream.concat(Stream.of(operand), candidates.stream()).toList();
    }
  }

  record And(List<Expression> operands) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return operands;
    }
  }

  record Or(List<Expression> operands) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return operands;
    }
  }

  record Not(Expression operand) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return List.of(operand);
    }
  }

  record IsNull(Expression operand) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return List.of(operand);
    }
  }

  record Coalesce(List<Expression> operands) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return operands;
    }
  }

  /** The value of {@code cast}, or NULL if that fails. It fails only if {@code operand} does. */
  record TryCast(Expression cast, Expression operand) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return List.of(cast, operand);
    }
  }

  /** The time whose fields in UTC are those of {@code time} in {@code zone}. */
  record AtTimeZone(Expression time, Expression zone, TimeZoneTable table) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return List.of(time, zone);
    }
  }

  /** Pairs of a condition and its result, then the result if no condition is true. */
  record Case(List<Expression> operands) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return operands;
    }
  }

  /** GREATEST for the operator GREATER, and LEAST for LESS. Both ignore NULL. */
  record Extremum(ComparisonOperator operator, ColumnType operandType, List<Expression> operands)
      implements Expression {
    @Override
    public List<Expression> listOperands() {
      return operands;
    }
  }

  /** A built-in function, which is NULL if any argument is. */
  record Call(Operation operation, List<Expression> arguments) implements Expression {
    public static Call of(Operation operation, Expression... arguments) {
      return new Call(operation, List.of(arguments));
    }

    @Override
    public List<Expression> listOperands() {
      return arguments;
    }
  }

  /**
   * The result of one of a view's aggregates.
   *
   * @param index counts from zero within the aggregate's group in the {@link RowLayout}
   */
  record RowValue(Part part, int index) implements Leaf {
    /** What is read. A SUM of no values is zero, and the later ones are NULL. */
    public enum Part {
      COUNT,
      SUM,
      MIN,
      MAX,
      LATEST,
      TEXT_BLOB,
      NUMBER_BLOB
    }
  }

  /** A user-defined scalar function, or the blob of one record for a user-defined aggregate. */
  record UserCall(FunctionReference function, List<Expression> arguments) implements Expression {
    @Override
    public List<Expression> listOperands() {
      return arguments;
    }
  }
}
