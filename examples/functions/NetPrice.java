package example;

import dev.braid.api.Arguments;
import dev.braid.api.ScalarFunction;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** {@code net_price(gross_price, country)}: a price without its value-added tax. */
public final class NetPrice implements ScalarFunction {
  @Override
  public Signature getSignature() {
    return Signature.of(SqlType.ofDecimal(2), SqlType.ofDecimal(2), SqlType.VARCHAR);
  }

  @Override
  public BigDecimal computeResult(Arguments arguments) {
    int taxPercent =
        switch (arguments.getString(1)) {
          case "DE" -> 19;
          case "FR" -> 20;
          case "PT" -> 23;
          default -> throw new IllegalArgumentException("the country has no tax rate");
        };
    BigDecimal factor = BigDecimal.valueOf(100 + taxPercent, 2);
    return arguments.getDecimal(0).divide(factor, 2, RoundingMode.HALF_EVEN);
  }
}
