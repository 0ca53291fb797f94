package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskExecutors;
import dev.braid.core.job.TaskId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskAttributionTest {
  private static final int THRESHOLD_BYTES = 16 << 20;
  private static final TaskAssignment FIRST =
      new TaskAssignment(1, TaskId.ofSource(0), 1, true, false);
  private static final TaskAssignment SECOND =
      new TaskAssignment(1, TaskId.ofSource(1), 1, true, false);

  private final TaskAttribution attribution = new TaskAttribution(THRESHOLD_BYTES);
  private final TaskExecutors.TaskExecutor first = attribution.createExecutor(FIRST);
  private final TaskExecutors.TaskExecutor second = attribution.createExecutor(SECOND);
  private final List<byte[]> arrays = new ArrayList<>();

  @Test
  void trackedWorkKeepsItsJobAndItsUrgency() {
    List<String> submissions = new ArrayList<>();
    record RecordingExecutor(int jobId, List<String> calls) implements BackgroundExecutor {
      @Override
      public <T> void submit(Callable<T> work, Callback<T> callback) {
        calls.add("normal " + jobId);
      }

      @Override
      public <T> void submitUrgent(Callable<T> work, Callback<T> callback) {
        calls.add("urgent " + jobId);
      }

      @Override
      public BackgroundExecutor selectJob(int selectedJobId) {
        return new RecordingExecutor(selectedJobId, calls);
      }
    }
    BackgroundExecutor background =
        attribution.trackBackgroundWork(new RecordingExecutor(-1, submissions));
    Callback<Integer> callback = Callback.of(result -> {}, failure -> {});

    background.selectJob(7).submit(() -> 0, callback);
    first.execute(() -> background.selectJob(8).submitUrgent(() -> 0, callback));

    assertThat(submissions).containsExactly("normal 7", "urgent 8");
  }

  @Test
  void errorOnABackgroundThreadNamesTheTaskThatSubmittedTheWork() {
    CompletableFuture<Optional<TaskAssignment>> found = new CompletableFuture<>();
    BackgroundExecutor background =
        attribution.trackBackgroundWork(
            new BackgroundExecutor() {
              @Override
              public <T> void submit(Callable<T> work, Callback<T> callback) {
                new Thread(
                        () ->
                            found.complete(attribution.findFailedTask(catchThrowable(work::call))))
                    .start();
              }
            });

    second.execute(
        () ->
            background.submit(
                () -> {
                  throw new StackOverflowError();
                },
                Callback.of(result -> {}, failure -> {})));

    assertThat(found.join()).contains(SECOND);
    assertThat(attribution.findFailedTask(new StackOverflowError())).isEmpty();
  }

  @Test
  void exhaustedHeapNamesTheTaskThatKeepsMemoryAndNotOneThatMakesGarbage() {
    attribution.takeSample();
    first.execute(() -> arrays.add(new byte[4 * THRESHOLD_BYTES]));
    arrays.clear();
    System.gc();
    assertThat(attribution.findFailedTask(new OutOfMemoryError())).isEmpty();

    for (int callCount = 0; callCount < 8; callCount++) {
      second.execute(() -> arrays.add(new byte[THRESHOLD_BYTES / 2]));
      attribution.takeSample();
    }
    System.gc();

    assertThat(attribution.findFailedTask(new OutOfMemoryError())).contains(SECOND);
  }

  @Test
  void runawayCallIsOneThatKeepsWhatItAllocates() {
    attribution.takeSample();
    first.execute(
        () -> {
          arrays.add(new byte[4 * THRESHOLD_BYTES]);
          arrays.clear();
          System.gc();
          assertThat(attribution.findRunawayCall()).isEmpty();

          arrays.add(new byte[4 * THRESHOLD_BYTES]);
          System.gc();
          assertThat(attribution.findRunawayCall()).contains(FIRST);
        });
    first.execute(() -> assertThat(attribution.findRunawayCall()).isEmpty());
  }

  @Test
  void reportOfARunawayCallIsWithdrawnAfterItReturnsUnlessTheProcessIsEnding() {
    List<TaskAssignment> reports = new ArrayList<>();
    List<TaskAssignment> withdrawals = new ArrayList<>();
    RunawayCallMonitor monitor =
        new RunawayCallMonitor(attribution, reports::add, withdrawals::add);
    Runnable takeSamples =
        () ->
            IntStream.range(0, RunawayCallMonitor.WITHDRAWAL_SAMPLE_COUNT)
                .forEach(index -> monitor.takeSample());
    Runnable fillHeap =
        () -> {
          arrays.clear();
          System.gc();
          attribution.takeSample();
          arrays.add(new byte[4 * THRESHOLD_BYTES]);
          monitor.handleCollection(false);
          monitor.handleCollection(true);
          takeSamples.run();
        };

    first.execute(fillHeap);
    assertThat(reports).containsExactly(FIRST);
    assertThat(withdrawals).isEmpty();
    takeSamples.run();
    assertThat(withdrawals).containsExactly(FIRST);

    second.execute(fillHeap);
    monitor.stopWithdrawals();
    takeSamples.run();
    assertThat(reports).containsExactly(FIRST, SECOND);
    assertThat(withdrawals).containsExactly(FIRST);
  }

  @Test
  void hungLoopNamesATaskOnlyIfOneCallHasLasted() {
    HungLoopException hang = new HungLoopException(Thread.currentThread(), "it hangs", 30_000);
    first.execute(
        () -> {
          assertThat(attribution.findFailedTask(hang)).isEmpty();
          IntStream.range(0, TaskAttribution.HUNG_SAMPLE_COUNT)
              .forEach(index -> attribution.takeSample());
          assertThat(attribution.findFailedTask(hang)).contains(FIRST);
        });
    second.execute(() -> assertThat(attribution.findFailedTask(hang)).isEmpty());
  }
}
