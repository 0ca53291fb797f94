package dev.braid.core.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ValueHashTest {
  private static final String COLUMNS = "{\"k\":\"a,\\\\\",\"x,\":\"\\\",\"";

  @Test
  void onlyAppendedColumnsAreIgnored() {
    long expected = hashValue(COLUMNS + ",\"version\":7}");
    assertThat(hashValue(COLUMNS + ",\"y\":\"1,2\",\"z\":null,\"version\":7}")).isEqualTo(expected);
    assertThat(hashValue(COLUMNS + ",\"version\":8}")).isNotEqualTo(expected);
    assertThat(hashValue(COLUMNS.replace("\\\",", "\\\",b") + ",\"version\":7}"))
        .isNotEqualTo(expected);
    assertThat(hashValue("")).isNotEqualTo(expected);
  }

  private static long hashValue(String json) {
    byte[] bytes = (json + ",unused").getBytes(UTF_8);
    return ValueHash.hashValue(bytes, json.length(), 2);
  }
}
