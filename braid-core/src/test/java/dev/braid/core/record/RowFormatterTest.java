package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.SamplePlans;
import dev.braid.state.table.Blobs;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowFormatterTest {
  @Test
  void fieldsFollowTheSelectListAndEndWithTheVersion() {
    String row = formatRow("s\"\t", 1000, 850, 120, 30, Long.MIN_VALUE, 0);

    assertThat(row)
        .isEqualTo(
            "{\"seller_id\":\"s\\\"\\u0009\",\"clicks\":850,\"carts\":120,\"payments\":30,"
                + "\"revenue_cents\":-9223372036854775808,\"version\":1000}");
  }

  @Test
  void integersAreWrittenAsByTheJdk() {
    Random random = new Random(1);
    LongStream.concat(
            LongStream.range(-10, 20_000),
            random.longs(100_000).map(bits -> bits >> random.nextInt(64)))
        .forEach(
            number -> {
              ByteWriter json = new ByteWriter();
              JsonText.writeInteger(number, json);
              assertThat(json.toByteArray()).asString(UTF_8).isEqualTo(Long.toString(number));
            });
  }

  @Test
  void sumBeyondSixtyFourBitsIsExact() {
    assertThat(formatRow("s", 2, 0, 0, 2, -2, 1)).contains(":18446744073709551614,");
    assertThat(formatRow("s", 2, 0, 0, 2, 0, -1)).contains(":-18446744073709551616,");
  }

  private static String formatRow(String key, long... row) {
    byte[] paddedKey = ("__" + key + "__").getBytes(UTF_8);
    ByteWriter json = new ByteWriter();
    new RowFormatter(SamplePlans.createMainJob().views().get(0))
        .writeFields(paddedKey, 2, paddedKey.length - 4, row, Blobs.NONE, json);
    return "{" + new String(json.toByteArray(), UTF_8) + "}";
  }
}
