package dev.braid.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IdentifierFormatTest {
  @ParameterizedTest
  @EnumSource
  void parsingInvertsFormatting(IdentifierFormat format) {
    for (int number : List.of(0, 1, 19_999_999, Integer.MAX_VALUE)) {
      assertThat(format.parseIdentifier("s-", format.formatIdentifier("s-", number)))
          .isEqualTo(number);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anIdentifierOfAnotherPrefixAndMalformedTextHaveNoNumber(IdentifierFormat format) {
    for (String text : List.of(format.formatIdentifier("SKU-", 7), "", "s-x", "z".repeat(36))) {
      assertThat(format.parseIdentifier("s-", text)).isNegative();
    }
  }
}
