package dev.braid.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MutationCatalogueTest {
  private static final Path PROJECT_DIRECTORY = Path.of("../..");

  @Test
  void everyRuleHasMutationsThatStillMatchTheSource() throws IOException {
    List<Mutation> mutations = new MutationCatalogue(PROJECT_DIRECTORY).readMutations();

    for (Mutation mutation : mutations) {
      assertThat(mutation.editSources(PROJECT_DIRECTORY)).as(mutation.name()).isNotEmpty();
    }
    assertThat(mutations).map(Mutation::name).doesNotHaveDuplicates();
    assertThat(mutations)
        .map(mutation -> mutation.name().split("-", 2)[0])
        .containsAll(IntStream.rangeClosed(1, 16).mapToObj(rule -> "r" + rule).toList());
  }

  @Test
  void editThatDoesNotMatchExactlyOnceIsRefused() {
    for (String original : List.of("no such code", "heads")) {
      Mutation mutation =
          new Mutation("r7-stale", List.of(new Mutation.Edit("core/edge/Barrier", original, "")));

      assertThatThrownBy(() -> mutation.editSources(PROJECT_DIRECTORY))
          .hasMessageContainingAll("r7-stale", original, "Barrier.java");
    }
  }
}
