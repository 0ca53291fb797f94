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
    queue.addWork(1, false, () -> IntStream.range(0, 3).forEach(index -> queue.runNextWork()));
    List.of(1, 2, 2).forEach(this::addWork);
    queue.runNextWork();
    assertThat(servedJobs).containsExactly(2, 2, 1);
  }

  @Test
  void lanesOfOneJobTakeTurnsWhateverTheLengthOfTheirQueues() {
    List<Boolean> servedLanes = new ArrayList<>();
    List<Boolean> lanes = List.of(false, false, false, true, true, true, true);
    lanes.forEach(isUrgent -> queue.addWork(1, isUrgent, () -> servedLanes.add(isUrgent)));
    lanes.forEach(isUrgent -> queue.runNextWork());
    assertThat(servedLanes).containsExactly(true, false, true, false, true, false, true);
  }

  @Test
  void laneThatOccupiesAThreadYieldsToTheOther() {
    List<Boolean> servedLanes = new ArrayList<>();
    queue.addWork(1, true, () -> IntStream.range(0, 3).forEach(index -> queue.runNextWork()));
    List.of(true, false, false)
        .forEach(isUrgent -> queue.addWork(1, isUrgent, () -> servedLanes.add(isUrgent)));
    queue.runNextWork();
    assertThat(servedLanes).containsExactly(false, false, true);
  }

  private void addWork(int jobId) {
    queue.addWork(jobId, false, () -> servedJobs.add(jobId));
  }
}
