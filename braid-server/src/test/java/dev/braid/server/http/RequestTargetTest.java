package dev.braid.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTargetTest {
  @ParameterizedTest
  @CsvSource({
    "a%2Fb, a/b",
    "a+b, a+b",
    "a%20b, a b",
    "%2525, %25",
    ".., ..",
    "'', ''",
    "a;b=c, a;b=c",
    "%f0%9f%9b%92, 🛒",
    "Ã©, é"
  })
  void segmentIsDecodedOnceAndNotNormalized(String encoded, String expected) {
    assertThat(RequestTarget.parse("/rows/" + encoded + "?next=/x").segments())
        .containsExactly("rows", expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/%", "/%4", "/%zz", "/%+1", "/%ff", "/%c3", "/a?b=%", "a", "*"})
  void malformedTargetIsRefused(String uri) {
    assertThatThrownBy(() -> RequestTarget.parse(uri)).isInstanceOf(HttpException.class);
  }

  @Test
  void encodingRoundTrips() {
    RequestTarget target =
        new RequestTarget(
            List.of("a/b", "", "+ %?#", "日本"), Map.of("x&", List.of("1 +", "="), "y", List.of("")));
    assertThat(RequestTarget.parse(target.encode())).isEqualTo(target);
  }
}
