package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3LocationTest {
  @ParameterizedTest
  @CsvSource({"s3://abc, x", "s3://abc/, x", "s3://abc/p, p/x", "s3://abc/p/q/, p/q/x"})
  void keyIsThePrefixAndTheName(String uri, String expectedKey) {
    assertThat(S3Location.parseUri(URI.create(uri)).resolveName("x")).isEqualTo(expectedKey);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3:abc",
        "s3:///p",
        "s3://ABC",
        "s3://host:9000/abc",
        "s3://abc/p//q",
        "s3://abc/../p",
        "s3://abc/p%20q",
        "s3://abc/p?region=r"
      })
  void malformedUriIsRefused(String uri) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BlockingObjectStores.checkUri(URI.create(uri)))
        .withMessageContainingAll(uri, "s3://BUCKET/PREFIX");
  }
}
