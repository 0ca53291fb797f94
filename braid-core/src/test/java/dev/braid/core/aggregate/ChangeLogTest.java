package dev.braid.core.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.TaskSettings;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  @Test
  void keysOfOneOwnerCauseNoTableScanForAnother() {
    KeyRouter router =
        new KeyRouter(SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1));
    ChangeLog log = new ChangeLog(1, TaskSettings.DEFAULT, router, Optional.empty(), 4);
    long initialStamp = log.getLastStamp();

    IntStream.range(0, 5000)
        .mapToObj(index -> ("key-" + index).getBytes(UTF_8))
        .filter(key -> router.getOwnerIndex(key, 0, key.length) == 1)
        .forEach(key -> log.recordChange(key, 0, key.length));

    assertThat(log.hasAllChangesAfter(0, initialStamp)).isTrue();
    assertThat(log.hasAllChangesAfter(1, initialStamp)).isFalse();
  }
}
