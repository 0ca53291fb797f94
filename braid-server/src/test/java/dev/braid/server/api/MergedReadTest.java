package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.ReadResult.Status;
import dev.braid.core.read.WindowMerger;
import dev.braid.core.read.WindowSubsets;
import dev.braid.core.record.WindowKey;
import dev.braid.core.routing.KeyRouter;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.sql.StoredView;
import dev.braid.state.table.Blobs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merged batches against owners that a function stands for. */
class MergedReadTest {
  private static final String SQL =
      """
      CREATE SOURCE events (ts TIMESTAMP, shop VARCHAR, item VARCHAR) WITH (bootstrap_servers = 'k:1', topic = 'in');
      CREATE MATERIALIZED VIEW shops AS
      SELECT shop, window_start, window_end, window_end - INTERVAL '1' SECOND AS last_second,
        window_start + INTERVAL '5' SECOND AS second_start, COUNT(*) AS n
      FROM TUMBLE(events, ts, INTERVAL '5' SECOND) GROUP BY shop, window_start, window_end;
      CREATE MATERIALIZED VIEW totals AS SELECT COUNT(*) AS n
      FROM TUMBLE(events, ts, INTERVAL '5' SECOND) GROUP BY window_start;
      CREATE MATERIALIZED VIEW items DISTRIBUTED BY (shop) AS SELECT COUNT(*) AS n
      FROM TUMBLE(events, ts, INTERVAL '5' SECOND) GROUP BY shop, item, window_start;
      """;
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(2_000);
  private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

  private final JobPlan plan = JobCompiler.compileJob(SQL, Map.of());
  private final JobTopology job =
      new JobTopology(
          1,
          "job",
          "job",
          plan,
          Parallelism.ofAggregateCount(256),
          HotKeyPolicy.DEFAULT,
          new InputTopic("id", List.of(0L)),
          List.of());
  private final KeyRouter router = new KeyRouter(job);
  private final List<String> windowKeys = new ArrayList<>();
  private long nowNanos;
  private int sliceCount;
  private int subsetCount;

  private final Clock clock =
      new Clock() {
        @Override
        public long getNanos() {
          return nowNanos;
        }

        @Override
        public long getWallMillis() {
          return 0;
        }
      };

  MergedReadTest() throws JobFileException {}

  /** The ranges cross zero and changes in the number of digits. */
  @ParameterizedTest
  @ValueSource(longs = {-5_000, 0, 1_000_000, 1_000_000_005_000L, 1_799_238_000_000L})
  void eachWindowIsReadOnceAtItsOwner(long untilMillis) {
    List<Long> starts =
        IntStream.range(0, 900).mapToObj(index -> untilMillis - 5_000L * index).toList();
    String range = "\"last\":900,\"until\":" + untilMillis;

    readBatch(0, "[\"a,1]\"]", range, key -> createRow(1, 1));
    assertThat(windowKeys)
        .containsExactlyInAnyOrderElementsOf(
            starts.stream().map("[\"a,1]\",%d]"::formatted).toList());

    windowKeys.clear();
    readBatch(1, "[[]]", range, key -> createRow(1, 1));
    assertThat(windowKeys)
        .containsExactlyInAnyOrderElementsOf(starts.stream().map(String::valueOf).toList());
  }

  /** Separate answers, even of one owner, could have a later event without an earlier one (P5). */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"0|[\"a\"]", "1|[[]]", "2|[[\"a\",\"b\"]]"})
  void allWindowsOfAKeyAreInOneAnswer(int viewIndex, String keys) {
    String reply = readBatch(viewIndex, keys, "\"last\":10000", key -> createRow(1, 1));

    assertThat(reply).contains("\"n\":10000,");
    assertThat(subsetCount).isOne();
  }

  /** These values are part of the stored format. */
  @Test
  void onlyNewViewsRouteWithoutTheWindow() {
    byte[] key = "[\"a\",5000]".getBytes(UTF_8);
    ViewPlan view = plan.views().get(0);
    ViewPlan storedView = view.withLanguageVersion(ViewPlan.V4_RULES_LANGUAGE_VERSION);

    assertThat(KeyRouter.computeRoutingHash(view, key, 0, key.length))
        .isEqualTo(Utils.toPositive(Utils.murmur2("[\"a\",".getBytes(UTF_8))));
    assertThat(KeyRouter.computeRoutingHash(storedView, key, 0, key.length))
        .isEqualTo(Utils.toPositive(Utils.murmur2(key)));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2, 2, spreads the windows of a key over 2 owners",
    "0, 1, 2, window_start plus the size in column last_second",
    "1, 1, 2,",
    "0, 2, 1,"
  })
  void storedViewIsMergedOnlyWhereThatIsExact(
      int viewIndex, int ownerCount, int windowCount, @Nullable String expectedCause)
      throws JobFileException {
    List<ViewPlan> storedViews =
        plan.views().stream()
            .map(view -> view.withLanguageVersion(ViewPlan.V4_RULES_LANGUAGE_VERSION))
            .toList();
    JobPlan storedPlan =
        JobCompiler.compileJob(
            SQL, Map.of(), null, StoredView.listViews(storedViews, plan.source()));
    JobTopology storedJob =
        job.withPlan(storedPlan).withParallelism(Parallelism.ofAggregateCount(ownerCount));
    WindowRange range =
        WindowRange.parseRange(storedPlan.views().get(viewIndex), "" + windowCount, null, 0);

    Throwable refusal =
        catchThrowable(() -> new MergedRead(storedJob, viewIndex, range, List.of(), clock));

    if (expectedCause == null) {
      assertThat(refusal).isNull();
    } else {
      assertThat(refusal).hasMessageContainingAll(expectedCause, "under a new name");
    }
  }

  @Test
  void rowHasTheBoundsOfTheRangeAndTheLowestTimeOfItsWindows() {
    Map<String, ReadResult> results =
        Map.of(
            "[\"a\",5000]", createRow(2, 9_000),
            "[\"a\",10000]", ReadResult.ofAbsent(7_000),
            "[\"a\",15000]", createRow(3, 8_000),
            "[\"b\",5000]", createRow(1, 9_000),
            "[\"b\",10000]", ReadResult.UNAVAILABLE,
            "[\"c\",5000]", ReadResult.EXPIRED,
            "[\"c\",15000]", ReadResult.UNAVAILABLE);

    String reply =
        readBatch(
            0,
            "[\"a\",\"b\",\"c\",\"d\"]",
            "\"last\":3,\"until\":\"1970-01-01T00:00:19Z\"",
            key -> results.getOrDefault(new String(key, UTF_8), ReadResult.ofAbsent(9_000)));

    assertThat(reply)
        .isEqualToIgnoringWhitespace(
            """
            {"window_start":5000,"window_end":20000,"results":[
             {"key":"a","status":"ok","row":{"shop":"a","window_start":5000,"window_end":20000,
              "last_second":19000,"second_start":10000,"n":5,"version":5,"complete_through":"1970-01-01T00:00:07.000Z"}},
             {"key":"b","status":"unavailable"},{"key":"c","status":"expired"},
             {"key":"d","status":"absent"}]}""");
  }

  @Test
  void unavailableOwnerDelaysOneSliceAndFailsOnlyItsKeys() {
    String reply =
        readBatch(
            0,
            formatKeys(10_000),
            "\"last\":60,\"until\":295000",
            key -> router.getOwner(0, key).index() == 7 ? ReadResult.UNAVAILABLE : createRow(1, 1));

    long affectedCount =
        IntStream.range(0, 10_000)
            .filter(
                key ->
                    IntStream.range(0, 60)
                        .mapToObj(window -> "[\"%d\",%d]".formatted(key, 5_000 * window))
                        .anyMatch(text -> router.getOwner(0, text.getBytes(UTF_8)).index() == 7))
            .count();
    assertThat(affectedCount).isBetween(20L, 60L);
    assertThat(countMatches(reply, "\"unavailable\"")).isEqualTo(affectedCount);
    assertThat(countMatches(reply, "\"n\":60,")).isEqualTo(10_000 - affectedCount);
    assertThat(sliceCount).isGreaterThan(10);
    assertThat(nowNanos).isEqualTo(TIMEOUT_NANOS);
  }

  @Test
  void unavailableKeysInEverySliceEndTheReadSoonAfterItsTimeout() {
    String reply =
        readBatch(
            0,
            formatKeys(10_000),
            "\"last\":100",
            key -> key[3] == '0' ? ReadResult.UNAVAILABLE : createRow(1, 1));

    assertThat(countMatches(reply, "\"status\"")).isEqualTo(10_000);
    assertThat(countMatches(reply, "\"ok\""))
        .isPositive()
        .isEqualTo(countMatches(reply, "\"n\":100,"));
    assertThat(nowNanos).isLessThanOrEqualTo(TIMEOUT_NANOS + 11 * REPLY_TIMEOUT_NANOS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "last":101      | the limit for 10000 keys is 100
          "last":0        | from 1 to 10000
          "last":"5"      | from 1 to 10000
          "until":[1]     | ISO 8601
          """)
  void invalidRangeIsRefused(String range, String expectedCause) {
    assertThatThrownBy(() -> readBatch(0, formatKeys(10_000), range, key -> createRow(1, 1)))
        .hasMessageContaining(expectedCause);
  }

  private String readBatch(
      int viewIndex, String keys, String rangeFields, Function<byte[], ReadResult> keyReader) {
    ViewPlan view = plan.views().get(viewIndex);
    ViewCodec codec = new ViewCodec(view);
    String body = "{\"keys\":%s,\"merge\":true,%s}".formatted(keys, rangeFields);
    BatchGet batch = BatchGet.parseBody(body.getBytes(UTF_8), codec, 0);
    WindowRange range = batch.mergedRange();
    List<ReadResult> results =
        new MergedRead(job, viewIndex, range, batch.encodedKeys(), clock)
            .readRows(
                (subsets, timeoutNanos) ->
                    CompletableFuture.completedFuture(
                        answerSlice(view, subsets, timeoutNanos, keyReader)),
                TIMEOUT_NANOS,
                new CompletableFuture<>())
            .join();
    return new String(
        batch.formatReply(results, codec.getMergedCodec(range.getEndMillis())), UTF_8);
  }

  private List<ReadResult> answerSlice(
      ViewPlan view,
      List<byte[]> subsets,
      long timeoutNanos,
      Function<byte[], ReadResult> keyReader) {
    sliceCount++;
    subsetCount += subsets.size();
    List<ReadResult> results = new ArrayList<>();
    for (byte[] subset : subsets) {
      WindowMerger merger = new WindowMerger(view.layout());
      int viewIndex = plan.views().indexOf(view);
      int ownerIndex = router.getOwner(viewIndex, WindowSubsets.readOldestKey(subset)).index();
      long previousStartMillis = Long.MIN_VALUE;
      for (byte[] key : WindowSubsets.listKeys(subset, view)) {
        long startMillis = WindowKey.parseStart(key, 0, key.length);
        assertThat(startMillis).isGreaterThan(previousStartMillis);
        previousStartMillis = startMillis;
        assertThat(router.getOwner(viewIndex, key).index()).isEqualTo(ownerIndex);
        windowKeys.add(new String(key, UTF_8));
        merger.addResult(keyReader.apply(key));
      }
      results.add(merger.buildResult());
    }
    if (results.stream().anyMatch(result -> result.status() == Status.UNAVAILABLE)) {
      nowNanos += Math.max(timeoutNanos, REPLY_TIMEOUT_NANOS);
    }
    return results;
  }

  private static String formatKeys(int keyCount) {
    return IntStream.range(0, keyCount).boxed().toList().toString();
  }

  private static long countMatches(String text, String part) {
    return text.split(part, -1).length - 1L;
  }

  private static ReadResult createRow(long eventCount, long completeThroughMillis) {
    return new ReadResult(Status.OK, new long[] {eventCount}, Blobs.NONE, completeThroughMillis, 0);
  }
}
