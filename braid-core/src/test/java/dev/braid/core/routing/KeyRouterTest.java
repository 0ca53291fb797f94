package dev.braid.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyRouterTest {
  private static final TaskId OWNER = new TaskId(TaskKind.AGGREGATE, 0, 5);

  @Test
  void ownersAndCandidatesMatchTheStoredFormat() {
    KeyRouter router = createRouter(Parallelism.ofAggregateCount(19_000), 250, 250);

    assertThat(
            List.of("", "s", "s-4", "s-42", "SKU-9", "größe").stream()
                .map(key -> router.getOwner(0, encode(key)).index()))
        .containsExactly(13681, 13911, 8191, 7969, 18791, 84);
    assertThat(router.listCandidates(OWNER).stream().map(TaskId::index))
        .containsExactly(32, 227, 126, 25, 220, 119, 18, 213);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "4, 4", "6, 4", "12, 12", "296, 8"})
  void candidatesAreDistinctAndKnowTheirOwner(int partialCount, int fanOut) {
    KeyRouter router = createRouter(new Parallelism(50, partialCount, fanOut), 4, 4);

    for (int index = 0; index < 50; index++) {
      TaskId owner = new TaskId(TaskKind.AGGREGATE, 1, index);
      assertThat(router.listCandidates(owner))
          .hasSize(fanOut)
          .doesNotHaveDuplicates()
          .allMatch(partial -> router.listOwners(partial).contains(owner));
    }
  }

  @ParameterizedTest
  @CsvSource({"16, 4, 4", "7, 4, 4", "6, 9, 4", "1, 5, 2", "12, 18, 5"})
  void everyKeyHasAnEdgeFromItsOwnerToItsSink(
      int aggregateCount, int partitionCount, int sinkTaskCount) {
    KeyRouter router =
        createRouter(Parallelism.ofAggregateCount(aggregateCount), partitionCount, sinkTaskCount);

    for (int index = 0; index < 1000; index++) {
      byte[] key = encode("key-" + index);
      assertThat(router.listSinkTasks(0, router.getOwner(0, key)))
          .contains(router.getSinkTask(0, key));
      assertThat(router.listSinkSenders(0, router.getSinkTask(0, key)))
          .contains(router.getOwner(0, key));
    }
  }

  @Test
  void alignedOwnerFeedsOneSinkTask() {
    assertThat(createRouter(Parallelism.ofAggregateCount(16), 4, 4).listSinkTasks(0, OWNER))
        .containsExactly(new TaskId(TaskKind.SINK, 0, 1));
  }

  private static KeyRouter createRouter(
      Parallelism parallelism, int partitionCount, int sinkTaskCount) {
    return new KeyRouter(
        SampleTopologies.createTopology(parallelism, partitionCount, sinkTaskCount));
  }

  private static byte[] encode(String key) {
    return key.getBytes(StandardCharsets.UTF_8);
  }
}
