package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulation has no CPU time, so this counts the queries that saturate a real owner. */
class ColdReadLoadTest {
  private static final int READ_COUNT = 8;
  private static final int KEYS_PER_READ = 2_500;
  private static final String SELLER_FORMAT = "seller-%025d";
  private static final int KEY_BYTES = SELLER_FORMAT.formatted(0).length();

  @Test
  void keysThatWaitForTheirLoadsAreQueriedOnlyAFewTimes() {
    SalesJob job =
        new SalesJob(
            "CREATE MATERIALIZED VIEW v AS SELECT seller, COUNT(*) AS n FROM events GROUP BY seller;",
            options -> {
              options.aggregateCount = 1;
              options.store = new StoreSettings(1 << 20, 64 << 10, 4096, 100 * MILLISECOND);
            });
    for (int seller = 0; seller < READ_COUNT * KEYS_PER_READ; seller++) {
      job.appendSale(SELLER_FORMAT.formatted(seller), "item", 1);
    }
    job.waitUntilComplete();
    AtomicLong queryBytes = countQueryBytes(job);
    List<ReadResult> results = new ArrayList<>();

    for (int read = 0; read < READ_COUNT; read++) {
      List<byte[]> keys =
          IntStream.range(read * KEYS_PER_READ, (read + 1) * KEYS_PER_READ)
              .mapToObj(seller -> job.encodeKey(SELLER_FORMAT.formatted(seller)))
              .toList();
      ReadRequest request =
          new ReadRequest(job.simulation.getTopology().id(), 0, keys, 0, 10 * SECOND);
      job.startRead(host -> host.read(request, results::addAll));
    }
    job.simulation.runUntil("all reads end", () -> results.size() == READ_COUNT * KEYS_PER_READ);

    assertThat(results).allMatch(result -> result.status() == ReadResult.Status.OK);
    long queriesPerKey = queryBytes.get() / ((long) KEY_BYTES * results.size());
    expectFailure(
        "Cold reads stay unavailable under many clients",
        "queries for each key",
        () -> assertThat(queriesPerKey).as("queries for each key").isLessThan(4));
  }

  private static AtomicLong countQueryBytes(SalesJob job) {
    AtomicLong byteCount = new AtomicLong();
    var unused =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet -> {
                  if (ScriptedJob.containsMessage(
                      packet, header -> header.type() == MessageType.READ_QUERY)) {
                    byteCount.addAndGet(packet.content().length);
                  }
                  return false;
                });
    return byteCount;
  }
}
