package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A type-checked function of one record. Conditions follow SQL's three-valued logic. */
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
  @JsonSubTypes.Type(value = Expression.Coalesce.class, name = "coalesce")
})
public sealed interface Expression {
  Expression TRUE = new NumberLiteral(1);
  Expression FALSE = new NumberLiteral(0);

  /** The value of the source column at {@code index} in {@link SourcePlan#columns}. */
  record ColumnReference(int index) implements Expression {}

  record TextLiteral(String value) implements Expression {}

  /** A BIGINT, a TIMESTAMP in epoch milliseconds, or a BOOLEAN as 0 or 1. */
  record NumberLiteral(long value) implements Expression {}

  record NullLiteral() implements Expression {}

  record Comparison(
      ComparisonOperator operator, ColumnType operandType, Expression left, Expression right)
      implements Expression {}

  record In(ColumnType operandType, Expression operand, List<Expression> candidates)
      implements Expression {}

  record And(List<Expression> operands) implements Expression {}

  record Or(List<Expression> operands) implements Expression {}

  record Not(Expression operand) implements Expression {}

  record IsNull(Expression operand) implements Expression {}

  record Coalesce(List<Expression> operands) implements Expression {}
}
