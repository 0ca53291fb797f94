package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskStatistics;
import dev.braid.server.http.Json;
import org.junit.jupiter.api.Test;

/** During an upgrade, a coordinator polls the workers of an earlier release. */
class EarlierStatisticsTest {
  @Test
  void collectionsThatAnEarlierReleaseOmitsAreEmpty() {
    String json =
        """
        {"job_id": 1, "epoch": 1, "values": {}, "hot_keys": [], "recent_rejections": []}""";

    TaskStatistics statistics = Json.decodeValue(json.getBytes(UTF_8), TaskStatistics.class);

    assertThat(statistics.problems()).isEmpty();
    assertThat(statistics.sinkBacklogs()).isEmpty();
    assertThat(statistics.rejectedCountsByView()).isEmpty();
  }
}
