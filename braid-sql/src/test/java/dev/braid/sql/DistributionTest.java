package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistributionTest {
  private static final String SOURCE =
      """
      CREATE SOURCE events (ts TIMESTAMP, shop BIGINT, seller VARCHAR, item VARCHAR)
      WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 'events');
      CREATE MATERIALIZED VIEW v DISTRIBUTED BY
      """;
  private static final String QUERY =
      " AS SELECT shop, seller AS vendor, item, COUNT(*) AS n FROM events GROUP BY shop, seller, item";

  /** These values are part of the stored format. */
  @Test
  void keyHeaderAndHashesArePinned() throws Exception {
    ViewPlan view = compileView("(shop)" + QUERY);
    byte[] key = new KeyCodec(view).encodeKey(List.of("7", "s", "i"));

    assertThat(new String(key, StandardCharsets.ISO_8859_1)).isEqualTo("\376\7\0\3[7,\"s\",\"i\"]");
    assertThat(
            KeyHash.hashKey(key, 0, key.length)
                + " "
                + KeyRouter.computeRoutingHash(view, key, 0, key.length))
        .isEqualTo("8044712870181131192 56751613");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "s", "a,b", "a\",\"b", "\\", "]", "é\n"})
  void prefixEndsAfterItsColumnsWhateverTheirText(String seller) throws Exception {
    KeyCodec codec = new KeyCodec(compileView("HASH (shop, vendor) INTO 256 BUCKETS" + QUERY));
    byte[] prefix = codec.encodePrefix(List.of("-1", seller));
    byte[] key = codec.encodeKey(List.of("-1", seller, "x,y"));

    assertThat(key).startsWith(prefix).hasSize(prefix.length + "\"x,y\"]".length());
    assertThat(codec.decodeKey(key)).containsExactly("-1", seller, "x,y");
    assertThat(codec.restoreHeader(Arrays.copyOfRange(key, codec.getHeaderBytes(), key.length)))
        .isEqualTo(key);
    assertThat(KeyHash.hashKey(key, 0, key.length) & KeyHash.PREFIX_MASK)
        .isEqualTo(KeyHash.hashKey(prefix, 0, prefix.length) & KeyHash.PREFIX_MASK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[", "[\"a\\", "other"})
  void keyOfAnotherProducerCanBeRouted(String recordKey) throws Exception {
    ViewPlan view = compileView("(shop, seller)" + QUERY);
    byte[] key = new KeyCodec(view).restoreHeader(recordKey.getBytes(UTF_8));

    assertThat(KeyRouter.computeRoutingHash(view, key, 0, key.length)).isNotNegative();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (seller) | is not column 1
          (shop, shop) | is not column 2
          (n) | is not column 1
          (shop, seller, item) | needs a column besides
          (shop) INTO 0 BUCKETS | from 1 to 256
          (shop) INTO 257 BUCKETS | from 1 to 256
          () | expected a grouping column
          """)
  void invalidClauseIsRefusedWithItsReason(String clause, String reason) {
    assertThatThrownBy(() -> compileView(clause + QUERY))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(reason);
  }

  private static ViewPlan compileView(String rest) throws JobFileException {
    return JobCompiler.compileJob(SOURCE + rest, Map.of()).views().get(0);
  }
}
