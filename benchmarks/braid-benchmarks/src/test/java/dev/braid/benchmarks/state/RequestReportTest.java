package dev.braid.benchmarks.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.storage.StoreRequest;
import dev.braid.cli.Json;
import dev.braid.cli.client.TaskInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestReportTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void readsOutsideTheLostPrefixesAreCountedApartAndOnlyWithinTheOutage() {
    TaskInfo lost = createTask("jobs/a/lost/");
    List<StoreRequest> requests =
        List.of(
            createGet(0, "jobs/a/healthy/1.run", 999),
            createGet(2, "jobs/a/lost/1.run", 1000),
            createGet(3, "jobs/a/lost/1.run", 100),
            createGet(3, "jobs/a/healthy/1.run", 999),
            createGet(3, "jobs/b/other/1.run", 999),
            createGet(3, "cluster/state", 999),
            createGet(9, "jobs/a/lost/1.run", 999));

    List<String> lines =
        new RequestReport(requests, List.of(lost, createTask("jobs/a/healthy/")))
            .listOutageLines(new Outage(SECOND, SECOND, 6 * SECOND, List.of(lost), 1000), 250);

    assertThat(lines.get(0)).contains("time_ratio=1.25 read_ratio=1.100 get=2 ");
    assertThat(lines.get(1)).startsWith("healthy get=1 ").endsWith("metadata=1 unknown=1");
  }

  private static TaskInfo createTask(String prefix) {
    return Json.MAPPER.convertValue(
        Map.of("id", prefix, "kind", "aggregate", "state", "running", "storage_prefix", prefix),
        TaskInfo.class);
  }

  private static StoreRequest createGet(long second, String name, long responseBytes) {
    return new StoreRequest(
        second * SECOND, second * SECOND, "GET", name, null, 0, responseBytes, 200);
  }
}
