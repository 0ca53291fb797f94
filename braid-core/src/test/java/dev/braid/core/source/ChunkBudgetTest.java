package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChunkBudgetTest {
  @Test
  void coreIsIdleWhileAtMostHalfOfTheLoopsHaveABacklog() {
    ChunkBudget budget = new ChunkBudget(3, 4);

    budget.addLaggingSources(2);
    assertThat(budget.hasIdleCore(true)).isTrue();
    assertThat(budget.hasIdleCore(false)).isFalse();

    budget.addLaggingSources(1);
    assertThat(budget.hasIdleCore(true)).isFalse();

    budget.addLaggingSources(-3);
    assertThat(budget.hasIdleCore(false)).isTrue();
  }
}
