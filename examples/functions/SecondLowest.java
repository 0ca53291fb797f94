package example;

import dev.braid.api.AggregateFunction;
import dev.braid.api.Arguments;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;

/** {@code second_lowest(price)}: the second lowest distinct price, or NULL if there is only one. */
public final class SecondLowest implements AggregateFunction<SecondLowest.Prices> {
  private static final long NONE = Long.MAX_VALUE;

  /** The two lowest prices, in cents. */
  public record Prices(long lowest, long second) {}

  @Override
  public Signature getSignature() {
    return Signature.of(SqlType.ofDecimal(2), SqlType.ofDecimal(2));
  }

  @Override
  public Prices createAccumulator(Arguments arguments) {
    return new Prices(arguments.getDecimal(0).movePointRight(2).longValueExact(), NONE);
  }

  @Override
  public Prices mergeAccumulators(Prices left, Prices right) {
    long other = left.lowest == right.lowest ? NONE : Math.max(left.lowest, right.lowest);
    return new Prices(
        Math.min(left.lowest, right.lowest), Math.min(other, Math.min(left.second, right.second)));
  }

  @Override
  public BigDecimal computeResult(Prices prices) {
    return prices.second == NONE ? null : BigDecimal.valueOf(prices.second, 2);
  }

  @Override
  public byte[] encodeAccumulator(Prices prices) {
    return ByteBuffer.allocate(16).putLong(prices.lowest).putLong(prices.second).array();
  }

  @Override
  public Prices decodeAccumulator(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Prices(buffer.getLong(), buffer.getLong());
  }
}
