package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadResult;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Json;
import dev.braid.server.http.Request;
import dev.braid.server.http.RequestTarget;
import dev.braid.sql.JobCompiler;
import dev.braid.state.RowPage;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExportPageTest {
  private static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR) WITH (bootstrap_servers = '127.0.0.1:1', topic = 'in');
      CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) AS n FROM events GROUP BY shop;
      """;

  @Test
  void ownersPageWithLargeJsonIsSplitWithoutLosingOrRepeatingARow() throws Exception {
    JobPlan plan = JobCompiler.compileJob(SQL, Map.of());
    JobTopology job = createJob(plan);
    ViewCodec codec = new ViewCodec(plan.views().get(0));
    // JSON needs six bytes for each of these characters.
    List<String> shops =
        IntStream.range(0, 100).mapToObj(index -> index + "\1".repeat(10_000)).toList();
    LocalTasks owner =
        createOwner(shops.stream().map(shop -> codec.encodeKey(List.of(shop))).toList(), plan);

    List<String> exportedShops = new ArrayList<>();
    for (Map<String, List<String>> query = Map.of(); query != null; ) {
      Request request =
          new Request(Routes.EXPORT_ROWS, new RequestTarget(List.of(), query), new byte[0], 0);
      byte[] body =
          new ExportPage(owner, request, job, 0, codec)
              .readRows(new ReadLimiter(1, () -> 0), 1_000)
              .join()
              .body();
      assertThat(body.length).isLessThan(3 << 20);
      JsonNode page = Json.parseObject(body);
      page.get("rows").forEach(row -> exportedShops.add(row.get("shop").asText()));
      query =
          page.hasNonNull("next_cursor")
              ? Map.of("cursor", List.of(page.get("next_cursor").asText()))
              : null;
    }

    assertThat(exportedShops).containsExactlyInAnyOrderElementsOf(shops);
  }

  @Test
  void cursorFromALaterRescaleGets503AndOneFromAnEarlierGets400() throws Exception {
    JobTopology before = createJob(JobCompiler.compileJob(SQL, Map.of()));
    JobTopology after = before.withParallelism(before.parallelism().withRescale(4, null));
    String earlier = ExportCursor.parseCursor(null, before, 0, null, 1).formatCursor();
    String later =
        ExportCursor.parseCursor(null, after, 0, null, 4).advanceTo(RowPage.END).formatCursor();

    assertThat(ExportCursor.parseCursor(later, after, 0, null, 4).formatCursor()).isEqualTo(later);
    assertRefused(later, before, 0, HttpResponseStatus.SERVICE_UNAVAILABLE);
    assertRefused(later, before, 1, HttpResponseStatus.BAD_REQUEST);
    assertRefused(earlier, after, 0, HttpResponseStatus.BAD_REQUEST);
  }

  private static void assertRefused(
      String cursor, JobTopology job, int view, HttpResponseStatus expectedStatus) {
    assertThatThrownBy(
            () ->
                ExportCursor.parseCursor(
                    cursor, job, view, null, job.parallelism().aggregateCount()))
        .isInstanceOfSatisfying(
            HttpException.class,
            refusal -> assertThat(refusal.getResponse().hasStatus(expectedStatus)).isTrue());
  }

  private static JobTopology createJob(JobPlan plan) {
    return new JobTopology(
        1,
        "job",
        "job-1",
        plan,
        Parallelism.ofAggregateCount(1),
        HotKeyPolicy.DEFAULT,
        new InputTopic("in", List.of(0L)),
        List.of());
  }

  /** Returns tasks that answer each request with all remaining keys. */
  private static LocalTasks createOwner(List<byte[]> keys, JobPlan plan) {
    long[] words = new long[plan.views().get(0).layout().getWidth()];
    ReadResult row = new ReadResult(ReadResult.Status.OK, words, Blobs.NONE, 0, 0);
    return (LocalTasks)
        Proxy.newProxyInstance(
            LocalTasks.class.getClassLoader(),
            new Class<?>[] {LocalTasks.class},
            (proxy, method, arguments) -> {
              long fromHash = ((PageRequest) arguments[1]).fromHash();
              List<byte[]> remainingKeys =
                  keys.stream()
                      .filter(key -> hashKey(key) >= fromHash)
                      .sorted(Comparator.comparingLong(ExportPageTest::hashKey))
                      .toList();
              return CompletableFuture.completedFuture(
                  Optional.of(
                      new PageResult(
                          remainingKeys,
                          Collections.nCopies(remainingKeys.size(), row),
                          RowPage.END)));
            });
  }

  private static long hashKey(byte[] key) {
    return KeyHash.hashKey(key, 0, key.length);
  }
}
