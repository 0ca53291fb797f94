package dev.braid.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TaskPlacerTest extends PlacementFixture {
  @Test
  void everyStageIsBalancedOverWorkersAndOverTheirLoops() {
    addWorkers(4, 2, 4);
    addJob(8, 32);

    assertThat(countTasks(TaskKind.SOURCE, this::getLoopName).values()).hasSize(8).containsOnly(1L);
    assertThat(countTasks(TaskKind.AGGREGATE, this::getLoopName).values())
        .hasSize(16)
        .containsOnly(2L);
    assertThat(countTasks(TaskKind.PARTIAL, TaskPlacement::session).values())
        .hasSize(4)
        .containsOnly(1L);
    assertThat(state.countTasksBySession().values()).containsOnly(22);
  }

  @Test
  void workerWithMoreLoopsGetsMoreTasks() {
    addWorkers(1, 1, 6);
    addWorkers(1, 1, 2);
    addJob(1, 16);

    assertThat(countTasks(TaskKind.AGGREGATE, this::getLoopName).values())
        .hasSize(8)
        .containsOnly(2L);
  }

  @Test
  void partialTasksOfAViewAreInDifferentRacks() {
    addWorkers(16, 4, 2);
    addJob(3, 8);

    assertThat(countTasks(TaskKind.PARTIAL, this::getRack)).hasSize(4);
  }

  @Test
  void placingChangesNoEarlierSnapshot() {
    addWorkers(2, 2, 2);
    addJob(2, 300);
    JobState before = state.findJob(1);
    List<TaskPlacement> expected = before.listPlacements();

    revokeAndPlace(session -> session.id() == 1);

    assertThat(before.listPlacements()).isEqualTo(expected);
    assertThat(state.listPlacements()).allMatch(placement -> placement.session() == 2);
  }

  @Test
  void largeClusterPacksSourcesAndSpreadsALostRackOverSurvivors() {
    addWorkers(2000, 125, 4);
    addJob(1000, 19_000);
    Set<Object> sourceWorkers = countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet();
    Map<Object, Long> aggregateCounts = countTasks(TaskKind.AGGREGATE, TaskPlacement::session);
    assertThat(sourceWorkers).hasSize(100).doesNotContainAnyElementsOf(aggregateCounts.keySet());
    assertThat(countTasks(TaskKind.SOURCE, this::getRack)).hasSize(100);
    assertThat(aggregateCounts.values()).hasSize(1900).containsOnly(10L);
    long lostCount =
        state.listPlacements().stream().filter(task -> getRack(task).equals("rack-0")).count();

    revokeAndPlace(session -> session.getNode().rack().equals("rack-0"));

    List<TaskPlacement> moved =
        state.listPlacements().stream().filter(task -> task.epoch() > 1).toList();
    assertThat(moved).hasSize((int) lostCount).noneMatch(TaskPlacement::isFenced);
    assertThat(moved.stream().collect(Collectors.groupingBy(TaskPlacement::session)).values())
        .allMatch(tasks -> tasks.size() <= 2);
  }

  @Test
  void onlySmallWorkersBesideEnoughLargeOnesSkipTheKafkaWarmUp() {
    addWorkers(300, 40, 1);
    addWorkers(15, 15, 4);
    assertThat(SourcePool.excludesWorker(state.listActiveSessions(), 1, 128)).isFalse();

    addWorkers(1, 1, 4);
    addJob(128, 600);

    assertThat(SourcePool.excludesWorker(state.listActiveSessions(), 1, 128)).isTrue();
    assertThat(SourcePool.excludesWorker(state.listActiveSessions(), 4, 128)).isFalse();
    assertThat(SourcePool.excludesWorker(state.listActiveSessions(), 1, 15)).isFalse();
    assertThat(state.listPlacements())
        .allMatch(task -> usesKafka(task.task()) == (task.session() > 300));
  }

  @Test
  void largeClusterPacksSourcesOnItsLargestWorkers() {
    addWorkers(300, 40, 1);
    addWorkers(32, 32, 4);
    addJob(128, 600);

    assertThat(countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet())
        .hasSize(32)
        .allMatch(session -> (int) session > 300);
  }

  @Test
  void sourcesPreferLargeWorkersInRacksWithoutOwnersAndNeedNoSmallOnes() {
    addWorkers(240, 24, 1);
    addWorkers(20, 20, 2);
    addSourceWorkers(20);
    addJob(64, 600);

    assertThat(countTasks(TaskKind.SOURCE, this::getRack).keySet())
        .filteredOn(rack -> rack.toString().startsWith("sources-"))
        .hasSize(20);
    assertThat(countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet())
        .hasSize(32)
        .allMatch(session -> (int) session > 240);
  }

  @Test
  void lostOwnersAvoidSourceWorkersAndTheirReplacementsInAShrunkenCluster() {
    startMixedCluster();
    revokeAndPlace(session -> session.id() == 241);
    addSourceWorkers(1);

    revokeAndPlace(session -> session.id() <= 40);

    assertThat(state.listPlacements())
        .allMatch(task -> usesKafka(task.task()) == (task.session() > 240));
  }

  @Test
  void lostSourcesGoOnlyToWorkersThatAreConnectedAlready() {
    startMixedCluster();
    addSourceWorkers(10);

    revokeAndPlace(session -> session.id() > 240 && session.id() <= 250);

    assertThat(countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet())
        .hasSize(22)
        .allMatch(session -> (int) session > 250 && (int) session <= 272);
  }

  @Test
  void replacementsGetTheirShareOfTheKindOfTasksThatWasLost() {
    startMixedCluster();
    revokeAndPlace(session -> session.id() == 1 || session.id() == 241);
    addSourceWorkers(1);
    addWorkers(1, 1, 1);

    assertThat(rebalanceTasks(273))
        .map(TaskId::kind)
        .hasSize(4)
        .startsWith(TaskKind.SOURCE)
        .allMatch(kind -> kind == TaskKind.SOURCE || kind == TaskKind.SINK);
    assertThat(rebalanceTasks(274)).hasSize(20).noneMatch(PlacementFixture::usesKafka);
  }

  @ParameterizedTest
  @CsvSource({"240, 24, 2400, 32", "1900, 127, 19500, 250"})
  void ownersOfOneSinkShareFewWorkersThroughALostRackAndItsReplacement(
      int workerCount, int rackCount, int aggregateCount, int sinkTaskCount) {
    this.sinkTaskCount = sinkTaskCount;
    addWorkers(workerCount, rackCount, 1);
    addSourceWorkers(32);
    addJob(64, aggregateCount);
    long pairCount = countWorkerAndSinkPairs();
    assertThat(pairCount).isLessThanOrEqualTo(2L * (workerCount + sinkTaskCount));
    assertThat(countTasks(TaskKind.AGGREGATE, TaskPlacement::session).values())
        .hasSize(workerCount)
        .allMatch(count -> count == 10 || count == 11);

    revokeAndPlace(session -> session.getNode().rack().equals("rack-0"));
    int lostCount = countRestores().size();
    assertThat(countRestores().values()).containsOnly(1L);
    assertThat(countWorkerAndSinkPairs()).isLessThan(pairCount + lostCount / 2);

    StateDraft draft = new StateDraft(state);
    state.getSessions().stream()
        .filter(WorkerSession::isRevoked)
        .forEach(session -> draft.fenceSession(session.id()));
    state = draft.getState();
    int rackSize = (workerCount + rackCount - 1) / rackCount;
    addWorkers(rackSize, 1, 1);
    IntStream.rangeClosed(1, rackSize).forEach(index -> rebalanceTasks(workerCount + 32 + index));
    assertThat(countWorkerAndSinkPairs()).isLessThan(pairCount + lostCount / 4);
  }

  @ParameterizedTest
  @CsvSource({"300, 20, 2400, 32", "2000, 133, 19500, 250"})
  void sinksOfALargeClusterStartAndRecoverOutsideTheRacksOfTheirOwners(
      int workerCount, int rackCount, int aggregateCount, int sinkTaskCount) {
    this.sinkTaskCount = sinkTaskCount;
    addWorkers(workerCount, rackCount, 2);
    addJob(64, aggregateCount);
    assertThat(listSinksInARackOfTheirOwners()).isEmpty();

    StateDraft draft = new StateDraft(state);
    state.listPlacements().stream()
        .filter(task -> task.task().kind() == TaskKind.SINK && task.task().index() < 32)
        .forEach(task -> draft.putTask(task.unassignStopped()));
    state = draft.getState();
    placeTasks();

    assertThat(listSinksInARackOfTheirOwners()).isEmpty();
  }

  @Test
  void workerOfALargeClusterIsRelievedOfItsOwnLoadButNotOfItsWaitForACore() {
    startMixedCluster();
    reportLoad(1, SPEED, task -> 0.045);
    assertThat(createPlacer().relieveWorker(1, task -> true, 4)).isNotEmpty();

    reportLoad(1, SPEED, task -> 0.006);
    List<TaskLoad> tasks = loads.findWorker(1).tasks();
    loads.recordMeasurement(1, new LoadMeasurement(SPEED, 1, 0.125, 0, 0, 0.8, tasks), state);

    assertThat(loads.findWorker(1).computeUtilization()).isGreaterThan(0.9);
    assertThat(createPlacer().relieveWorker(1, task -> true, 4)).isEmpty();
  }

  @Test
  void heaviestLostTaskGoesToTheLeastUtilizedWorkerAndNoneToAnOverloadedOne() {
    addWorkers(4, 4, 2);
    addJob(4, 8);
    TaskPlacement hotSource = findSource(1);
    reportLoad(1, SPEED, task -> task.equals(hotSource) ? 0.5 : 0.01);
    reportLoad(2, SPEED, task -> 0.05);
    reportLoad(3, SPEED, task -> 0.2);
    reportLoad(4, SPEED, task -> 0.01);

    revokeAndPlace(session -> session.id() == 1);

    assertThat(state.findPlacement(hotSource.getKey()).session()).isEqualTo(4);
    assertThat(countRestores()).containsOnlyKeys(2, 4);
  }

  @Test
  void lostSourceGetsTheMachineWithTheMostSpareSpeedBeforeHeavierTasksDo() {
    addWorkers(5, 1, 2);
    addJob(5, 10);
    TaskPlacement source = findSource(1);
    foreignUtilizations.putAll(Map.of(2, 0.3, 3, 0.2, 5, 0.25));
    reportLoad(1, SPEED, task -> task.equals(source) ? 0.01 : 0.2);
    IntStream.rangeClosed(2, 5).forEach(id -> reportLoad(id, SPEED, task -> id == 4 ? 0.04 : 0.02));

    revokeAndPlace(session -> session.id() == 1);

    assertThat(state.findPlacement(source.getKey()).session()).isEqualTo(4);
  }

  @Test
  void lostTasksSpreadOverManyWorkersAndANewJvmGetsAtMostOne() {
    addWorkers(30, 3, 2);
    addJob(30, 270);
    IntStream.rangeClosed(1, 30).forEach(id -> reportLoad(id, SPEED, task -> 0.02 + id / 3000.0));
    addWorkers(1, 1, 2);
    newSessionIds.add(31);

    revokeAndPlace(session -> session.id() == 1);

    assertThat(countRestores().values()).hasSizeGreaterThan(9).allMatch(count -> count <= 2);
    assertThat(countRestores().getOrDefault(31, 0L)).isLessThan(2);
  }

  @Test
  void emptyWorkersGetNoLostSourceAndNoLargerPartOfALargeLoss() {
    addWorkers(24, 3, 2);
    addJob(24, 240);
    addWorkers(6, 3, 2);
    IntStream.rangeClosed(1, 24).forEach(id -> foreignUtilizations.put(id, 0.3));
    IntStream.rangeClosed(1, 30).forEach(id -> reportLoad(id, SPEED, task -> 0.02));

    revokeAndPlace(session -> session.id() <= 10);

    assertThat(countRestores().values()).hasSize(20).allMatch(count -> count <= 12);
    assertThat(countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet())
        .allMatch(session -> (int) session <= 24);
  }

  @ParameterizedTest
  @CsvSource({"60, 16, 600, 0, 8", "24, 16, 240, 2, 10", "12, 8, 120, 4, 10"})
  void lostOwnersAvoidTheWorkersOfLostSourcesAndSinks(
      int workerCount, int sourceCount, int aggregateCount, long maxSharedCount, long maxCount) {
    startMeasuredJob(workerCount, sourceCount, aggregateCount);

    revokeAndPlace(session -> session.getNode().rack().equals("rack-0"));

    assertThat(countOwnersBesideLostSourcesAndSinks())
        .isNotEmpty()
        .allMatch(count -> count <= maxSharedCount);
    assertThat(countRestores().values()).allMatch(count -> count <= maxCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostSourceAndManyOwnersStayApartWhenTheirRackIsRevokedInTwoWrites(boolean isSourceFirst) {
    startMeasuredJob(60, 16, 600);
    int sourceSessionId = findSource(1).session();
    Predicate<WorkerSession> isInRack = session -> session.getNode().rack().equals("rack-0");

    revokeAndPlace(isInRack.and(session -> isSourceFirst == (session.id() == sourceSessionId)));
    revokeAndPlace(isInRack.and(session -> !session.isRevoked()));

    assertThat(countOwnersBesideLostSourcesAndSinks()).isNotEmpty().containsOnly(0L);
  }

  @Test
  void lostSourcesGoToDifferentWorkersThatAlreadyRunASource() {
    startMeasuredJob(60, 16, 600);
    Set<Object> sourceSessionIds = countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet();

    revokeAndPlace(session -> session.getNode().rack().equals("rack-0"));

    Map<Object, Long> sourceCounts = countTasks(TaskKind.SOURCE, TaskPlacement::session);
    assertThat(sourceCounts.keySet()).hasSize(12).isSubsetOf(sourceSessionIds);
    assertThat(sourceCounts.values()).containsOnly(1L, 2L);
  }

  @Test
  void fasterWorkerGetsMoreTasksOfANewJobButNoiseDoesNot() {
    addWorkers(3, 1, 2);
    reportLoad(1, SPEED, task -> 0);
    reportLoad(2, SPEED * 9 / 10, task -> 0);
    reportLoad(3, SPEED * 2, task -> 0);

    addJob(4, 32);

    assertThat(countTasks(TaskKind.AGGREGATE, TaskPlacement::session))
        .isEqualTo(Map.of(1, 8L, 2, 8L, 3, 16L));
  }

  @Test
  void lostPartialTaskStaysApartFromTheOthersWhateverTheLoad() {
    addWorkers(16, 4, 2);
    addJob(3, 8);
    TaskPlacement partial = state.findJob(1).getPlacement(new TaskId(TaskKind.PARTIAL, 0, 0));
    IntStream.rangeClosed(1, 16)
        .forEach(
            id ->
                reportLoad(id, SPEED, task -> getRack(task).equals(getRack(partial)) ? 0.2 : 0.01));

    revokeAndPlace(session -> session.id() == partial.session());

    assertThat(countTasks(TaskKind.PARTIAL, this::getRack)).hasSize(4);
  }

  @Test
  void sourceThatFitsNowhereStaysAndTheOtherTasksLeaveItsLoop() {
    addWorkers(3, 3, 2);
    addJob(3, 6);
    TaskPlacement hotSource = findSource(1);
    IntStream.rangeClosed(1, 3)
        .forEach(id -> reportLoad(id, SPEED, task -> task.equals(hotSource) ? 0.8 : 0.03));

    List<TaskPlacement> moves = createPlacer().relieveWorker(1, task -> true, 100);

    assertThat(moves)
        .map(move -> state.findPlacement(move.getKey()))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            state.listPlacements().stream()
                .filter(
                    task ->
                        !task.equals(hotSource) && getLoopName(task).equals(getLoopName(hotSource)))
                .toList());
  }

  @Test
  void lightTasksOfAnOverloadedWorkerMoveOnlyToUnsaturatedWorkers() {
    addWorkers(3, 3, 1);
    addJob(3, 60);
    IntStream.rangeClosed(1, 3).forEach(id -> reportLoad(id, SPEED, task -> id == 1 ? 0.02 : 0));
    loads.recordContention(2);

    assertThat(createPlacer().relieveWorker(1, task -> true, 4))
        .hasSize(4)
        .allMatch(move -> move.session() == 3);

    loads.recordContention(3);
    assertThat(createPlacer().relieveWorker(1, task -> true, 4)).isEmpty();
  }

  private void startMeasuredJob(int workerCount, int sourceCount, int aggregateCount) {
    ownerStateBytes = 750L << 20;
    addWorkers(workerCount, 4, 2);
    addJob(sourceCount, aggregateCount);
    IntStream.rangeClosed(1, workerCount).forEach(id -> reportLoad(id, SPEED, task -> 0.01));
  }

  /** Returns for each restarted source and sink how many owners its worker restores. */
  private List<Long> countOwnersBesideLostSourcesAndSinks() {
    List<TaskPlacement> restarted =
        state.listPlacements().stream().filter(task -> task.epoch() > 1).toList();
    return restarted.stream()
        .filter(task -> usesKafka(task.task()))
        .map(
            task ->
                restarted.stream()
                    .filter(
                        other ->
                            other.session() == task.session()
                                && other.task().kind() == TaskKind.AGGREGATE)
                    .count())
        .toList();
  }

  private List<TaskPlacement> listSinksInARackOfTheirOwners() {
    Function<TaskPlacement, List<Object>> getGroupAndRack =
        task -> List.of(task.task().stage(), task.task().index() % sinkTaskCount, getRack(task));
    Set<List<Object>> ownerGroupsAndRacks =
        state.listPlacements().stream()
            .filter(task -> task.task().kind() == TaskKind.AGGREGATE)
            .map(getGroupAndRack)
            .collect(Collectors.toSet());
    return state.listPlacements().stream()
        .filter(task -> task.task().kind() == TaskKind.SINK)
        .filter(task -> ownerGroupsAndRacks.contains(getGroupAndRack.apply(task)))
        .toList();
  }

  /** The sessions from 241 to 272 are large, and have two sources and two sink tasks each. */
  private void startMixedCluster() {
    sinkTaskCount = 32;
    addWorkers(240, 24, 1);
    addSourceWorkers(32);
    addJob(64, 2400);
  }
}
