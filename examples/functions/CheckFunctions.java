package example;

import dev.braid.api.Arguments;
import dev.braid.api.testing.FunctionChecks;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/** Runs the test kit on both functions. The same calls work in a JUnit test. */
public final class CheckFunctions {
  public static void main(String[] arguments) {
    List<BigDecimal> prices =
        Stream.of("0", "0.01", "19.99", "20", "-5.50", "999999.99").map(BigDecimal::new).toList();
    FunctionChecks.checkScalar(
        NetPrice::new,
        prices.stream()
            .flatMap(price -> Stream.of("DE", "PT", "??").map(code -> Arguments.of(price, code)))
            .toList());
    FunctionChecks.checkAggregate(SecondLowest::new, prices.stream().map(Arguments::of).toList());
    System.out.println("Both functions have passed.");
  }
}
