package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue queue = new FairQueue();
  private final List<Integer> servedJobs = new ArrayList<>();

  @Test
  void jobsTakeTurnsWhateverTheLengthOfTheirQueues() {
    List<Integer> jobIds = List.of(1, 1, 1, 1, 2, 2);
    jobIds.forEach(this::addWork);
    jobIds.forEach(jobId -> queue.runNextWork());
    assertThat(servedJobs).containsExactly(1, 2, 1, 2, 1, 1);
  }

  @Test
  void jobThatOccupiesAThreadYieldsToOneThatDoesNot() {
    queue.addWork(1, () -> IntStream.range(0, 3).forEach(index -> queue.runNextWork()));
    List.of(1, 2, 2).forEach(this::addWork);
    queue.runNextWork();
    assertThat(servedJobs).containsExactly(2, 2, 1);
  }

  private void addWork(int jobId) {
    queue.addWork(jobId, () -> servedJobs.add(jobId));
  }
}
