package dev.braid.api.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.api.AggregateFunction;
import dev.braid.api.Arguments;
import dev.braid.api.ScalarFunction;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FunctionChecksTest {
  private static final List<Arguments> SAMPLES =
      Stream.of(0L, 1L, 3L, -7L, 1L << 55, -(1L << 55)).map(Arguments::of).toList();

  private record Scalar(SqlType resultType, Function<Long, Object> body) implements ScalarFunction {
    @Override
    public Signature getSignature() {
      return Signature.of(resultType, SqlType.BIGINT);
    }

    @Override
    public Object computeResult(Arguments arguments) {
      return body.apply(arguments.getLong(0));
    }
  }

  private record Fold(BinaryOperator<Double> merger, DoubleFunction<String> encoder)
      implements AggregateFunction<Double> {
    @Override
    public Signature getSignature() {
      return Signature.of(SqlType.VARCHAR, SqlType.BIGINT);
    }

    @Override
    public Double createAccumulator(Arguments arguments) {
      return (double) arguments.getLong(0);
    }

    @Override
    public Double mergeAccumulators(Double left, Double right) {
      return merger.apply(left, right);
    }

    @Override
    public Object computeResult(Double accumulator) {
      return accumulator.toString();
    }

    @Override
    public byte[] encodeAccumulator(Double accumulator) {
      return encoder.apply(accumulator).getBytes(UTF_8);
    }

    @Override
    public Double decodeAccumulator(byte[] bytes) {
      return Double.valueOf(new String(bytes, UTF_8));
    }
  }

  @Test
  void pureFunctionPassesEvenIfItRejectsSomeSamples() {
    assertThatCode(() -> checkScalar(SqlType.BIGINT, number -> 100 / number))
        .doesNotThrowAnyException();
  }

  @Test
  void functionWithStateOrClockFails() {
    AtomicLong callCount = new AtomicLong();
    assertThatThrownBy(() -> checkScalar(SqlType.BIGINT, number -> callCount.incrementAndGet()))
        .hasMessageContaining("two calls with");
    assertThatThrownBy(() -> checkScalar(SqlType.BIGINT, number -> System.nanoTime()))
        .hasMessageContaining("two calls with");
  }

  @Test
  void resultOfAnotherTypeOrScaleFails() {
    assertThatThrownBy(() -> checkScalar(SqlType.BIGINT, Long::intValue))
        .hasMessageContaining("expected a java.lang.Long for BIGINT, but got a java.lang.Integer");
    assertThatThrownBy(() -> checkScalar(SqlType.ofDecimal(1), number -> new BigDecimal("0.25")))
        .hasMessageContaining("at most 1 digits after the point");
    assertThatThrownBy(() -> checkScalar(SqlType.VARCHAR, number -> "\uD800"))
        .hasMessageContaining("valid Unicode");
  }

  @Test
  void functionThatRejectsEverySampleFails() {
    assertThatThrownBy(() -> checkScalar(SqlType.BIGINT, number -> Long.valueOf("x")))
        .hasMessageContaining("no sample was accepted");
  }

  @Test
  void associativeAndCommutativeAggregatePasses() {
    assertThatCode(() -> checkFold(Math::max, Double::toString)).doesNotThrowAnyException();
  }

  @Test
  void aggregateThatDependsOnOrderOrGroupingFails() {
    assertThatThrownBy(() -> checkFold((left, right) -> right, Double::toString))
        .hasMessageContaining("another order and grouping");
    assertThatThrownBy(() -> checkFold(Double::sum, Double::toString))
        .hasMessageContaining("another order and grouping");
  }

  @Test
  void lossyOrOversizedEncodingFails() {
    assertThatThrownBy(() -> checkFold(Math::max, number -> Float.toString((float) number)))
        .hasMessageContaining("with encoding in between");
    assertThatThrownBy(() -> checkFold(Math::max, number -> " ".repeat(1 << 16) + number))
        .hasMessageContaining("the limit is 65536");
  }

  private static void checkScalar(SqlType resultType, Function<Long, Object> body) {
    FunctionChecks.checkScalar(() -> new Scalar(resultType, body), SAMPLES);
  }

  private static void checkFold(BinaryOperator<Double> merger, DoubleFunction<String> encoder) {
    FunctionChecks.checkAggregate(() -> new Fold(merger, encoder), SAMPLES);
  }
}
