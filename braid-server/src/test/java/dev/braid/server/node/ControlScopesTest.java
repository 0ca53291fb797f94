package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlScopesTest {
  @ParameterizedTest
  @CsvSource({
    "file://%s/store, file://%s/store, true",
    "file://%s/store, file://%s/link, true",
    "file://%s/store, FILE://%s/link, true",
    "file://%s/store, file://%s/copy, false",
    "file://%s/store, file://%s/absent, false",
    "file://%s/store, s3://bucket, false",
    "s3://bucket/prefix, S3://bucket/prefix, true",
    "s3://bucket/prefix, s3://bucket/PREFIX, false",
    "s3://bucket/prefix, s3://bucket/prefix/copy, false",
  })
  void scopesMatchOnlyIfTheyNameOneStore(
      String firstUri, String secondUri, boolean expected, @TempDir Path directory)
      throws IOException {
    Files.createSymbolicLink(
        directory.resolve("link"), Files.createDirectory(directory.resolve("store")));
    Files.createDirectory(directory.resolve("copy"));
    String first = ControlScopes.formatScope(firstUri.formatted(directory));
    String second = ControlScopes.formatScope(secondUri.formatted(directory));

    assertThat(ControlScopes.haveSameStorage(first, second)).isEqualTo(expected);
    assertThat(ControlScopes.haveSameStorage(second, first)).isEqualTo(expected);
  }
}
