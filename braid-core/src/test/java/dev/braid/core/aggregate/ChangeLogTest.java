package dev.braid.core.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.metadata.StoredChangeLog;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.ReusedEpochException;
import dev.braid.core.task.TaskSettings;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  private final KeyRouter router =
      new KeyRouter(SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1));
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void stampOfAnotherClustersEpochIsRefusedUnlessAllChangesAreAboveIt() {
    for (int storedEpoch : new int[] {1, 2, 2, 2, 2, 2, 2, 3}) {
      ChangeLog original = createLog(storedEpoch);
      long coveredStamp = original.recordChange(new byte[1], 0, 1);
      ChangeLog copy = createLog(2);
      long firstStamp = copy.recordChange(new byte[1], 0, 1);
      copy.recordChange(new byte[2], 0, 2);

      Throwable failure = catchThrowable(() -> copy.checkStamp(coveredStamp));

      assertThat(failure instanceof ReusedEpochException).isEqualTo(firstStamp <= coveredStamp);
    }
  }

  @Test
  void keysOfOneOwnerCauseNoTableScanForAnother() {
    ChangeLog log = createLog(1);
    long initialStamp = log.getLastStamp();

    IntStream.range(0, 5000)
        .mapToObj(index -> ("key-" + index).getBytes(UTF_8))
        .filter(key -> router.getOwnerIndex(0, key, 0, key.length) == 1)
        .forEach(key -> log.recordChange(key, 0, key.length));

    assertThat(log.hasAllChangesAfter(0, initialStamp)).isTrue();
    assertThat(log.hasAllChangesAfter(1, initialStamp)).isFalse();
  }

  private ChangeLog createLog(int epoch) {
    return new ChangeLog(epoch, TaskSettings.DEFAULT, router, 0, random, StoredChangeLog.EMPTY);
  }
}
