package dev.braid.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Expression.Call;
import dev.braid.core.plan.Expression.NullLiteral;
import dev.braid.core.plan.Expression.NumberLiteral;
import dev.braid.core.plan.Expression.TextLiteral;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InListTest {
  @Test
  void programsShareTheLiteralsOfAList() {
    List<Expression> literals =
        LongStream.range(0, 100_000).<Expression>mapToObj(NumberLiteral::new).toList();
    Expression.In in = new Expression.In(ColumnType.BIGINT, new NumberLiteral(99_999), literals);
    List<Expression> compiled = new ArrayList<>();
    ExpressionProgram program =
        new ExpressionProgram(
            expression -> {
              compiled.add(expression);
              return null;
            },
            InputRules.V2);

    Node node = program.addExpression(in);
    program.evaluateExpressions();

    int nodeCount = compiled.size();
    assertThat(nodeCount).isEqualTo(2);
    assertThat(node.value.isTrue()).isTrue();
    assertThat(in.indexCandidates()).isSameAs(in.indexCandidates());
  }

  @Test
  void numberListEqualsItsComparisons() {
    Expression maximum = new NumberLiteral(Long.MAX_VALUE);
    Expression one = new NumberLiteral(1);
    List<Expression> values = new ArrayList<>(List.of(new NullLiteral(), maximum, one));
    LongStream.of(Long.MIN_VALUE, -1, 0, 2).mapToObj(NumberLiteral::new).forEach(values::add);
    values.add(Call.of(Operation.ADD, one, one));
    values.add(Call.of(Operation.ADD, maximum, one));
    values.add(Call.of(Operation.DIVIDE, one, new NumberLiteral(0)));
    values.add(Call.of(Operation.CHECK_64_BITS, Call.of(Operation.ADD, maximum, maximum)));
    checkRandomLists(ColumnType.BIGINT, values);
  }

  @Test
  void textListEqualsItsComparisons() {
    List<Expression> values = new ArrayList<>(List.of(new NullLiteral()));
    Stream.of("", "a", "A", "ab", "?", "é", "ｚ", "😀", String.valueOf(Character.MIN_SURROGATE))
        .map(TextLiteral::new)
        .forEach(values::add);
    values.add(Call.of(Operation.UPPER, new TextLiteral("a")));
    checkRandomLists(ColumnType.VARCHAR, values);
  }

  /** A list has the value of an OR of comparisons, and the first failure of any operand. */
  private static void checkRandomLists(ColumnType type, List<Expression> values) {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      Expression operand = values.get(random.nextInt(values.size()));
      List<Expression> candidates =
          random.ints(1 + random.nextInt(8), 0, values.size()).mapToObj(values::get).toList();
      List<Expression> comparisons = new ArrayList<>();
      for (Expression candidate : candidates) {
        comparisons.add(
            new Expression.Comparison(ComparisonOperator.EQUAL, type, operand, candidate));
      }
      Expression in = new Expression.In(type, operand, candidates);
      ExpressionProgram program = new ExpressionProgram(expression -> null, InputRules.V2);
      Node actual = program.addExpression(in);
      Value expected = program.addExpression(new Expression.Or(comparisons)).value;
      program.evaluateExpressions();

      String expectedFailure =
          in.listOperands().stream()
              .map(part -> program.addExpression(part).findFailure())
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      assertThat(actual.value.isNull).as("%s", in).isEqualTo(expected.isNull);
      assertThat(actual.value.number).as("%s", in).isEqualTo(expected.number);
      assertThat(actual.findFailure()).as("%s", in).isEqualTo(expectedFailure);
    }
  }
}
