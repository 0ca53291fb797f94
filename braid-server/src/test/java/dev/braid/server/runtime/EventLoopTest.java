package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(50)
class EventLoopTest {
  private static final Clock CLOCK = SystemClock.INSTANCE;

  @AutoClose private final EventLoop loop = EventLoop.start("test", CLOCK);

  /**
   * A process in which a step or a foreign thread throws, or background work runs out of memory.
   */
  static final class FailingProcess {
    public static void main(String[] arguments) throws InterruptedException {
      EventLoop loop = EventLoop.start("failing", CLOCK);
      if (arguments[0].equals("IllegalStateException")) {
        loop.setStateMachine(
            () -> {
              throw new IllegalStateException("injected");
            });
      } else if (arguments[0].equals("NumberFormatException")) {
        FatalErrors.installDefaultHandler();
        new Thread(() -> System.out.println(Integer.parseInt("x"))).start();
      } else {
        new BackgroundPool("failing", 1)
            .bindToLoop(loop)
            .submit(() -> new long[1 << 30], Callback.of(result -> {}, failure -> {}));
      }
      Thread.sleep(40_000);
    }
  }

  @Test
  void inboxEntryWaitsForOnlyOneSerialQuery() {
    SerialQueries queries = new SerialQueries(loop);
    AtomicLong queryCount = new AtomicLong();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    loop.execute(release::join);
    List<CompletableFuture<Long>> results =
        Stream.generate(() -> queries.submitQuery(queryCount::incrementAndGet)).limit(3).toList();
    CompletableFuture<Long> countAtEntry = loop.submitQuery(queryCount::get);
    release.complete(true);

    assertThat(countAtEntry.join()).isEqualTo(1);
    assertThat(results).map(CompletableFuture::join).containsExactly(1L, 2L, 3L);
  }

  @Test
  void everyInboxEntryIsFollowedByAStep() throws InterruptedException {
    BlockingQueue<Integer> seenByStep = new LinkedBlockingQueue<>();
    int[] lastEntry = {0};
    loop.setStateMachine(
        () -> {
          seenByStep.add(lastEntry[0]);
          return Clock.NEVER;
        });
    assertThat(seenByStep.take()).isZero();
    for (int entry = 1; entry <= 2_000; entry++) {
      loop.execute(() -> lastEntry[0]++);
      assertThat(seenByStep.take()).isEqualTo(entry);
    }
  }

  @Test
  void inboxWithABacklogGetsAsLongAsTheSocketsTook() {
    AtomicLong nanos = new AtomicLong();
    Clock clock =
        new Clock() {
          @Override
          public long getNanos() {
            return nanos.get();
          }

          @Override
          public long getWallMillis() {
            return 0;
          }
        };
    int[] stepCount = {0};
    try (EventLoop busyLoop = EventLoop.start("busy", clock)) {
      CompletableFuture<Integer> result = new CompletableFuture<>();
      busyLoop.execute(
          () -> {
            busyLoop.setStateMachine(
                () -> {
                  stepCount[0]++;
                  busyLoop
                      .getIoLoop()
                      .execute(() -> nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(100)));
                  return Clock.NEVER;
                });
            for (int entry = 0; entry < 1000; entry++) {
              busyLoop.execute(() -> nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(1)));
            }
            busyLoop.execute(() -> result.complete(stepCount[0]));
          });

      // With 10 ms for each round, the entries would take 100 rounds.
      assertThat(result.join()).isEqualTo(10);
    }
  }

  @Test
  void idleLoopStepsAtItsDeadlineAndNotBefore() throws InterruptedException {
    BlockingQueue<Long> stepNanos = new LinkedBlockingQueue<>();
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(20);
    loop.setStateMachine(
        () -> {
          long nowNanos = CLOCK.getNanos();
          stepNanos.add(nowNanos);
          return nowNanos + intervalNanos;
        });
    long firstNanos = stepNanos.take();
    assertThat(stepNanos.take() - firstNanos).isGreaterThanOrEqualTo(intervalNanos);
  }

  @Test
  void busyStateMachineDoesNotStarveTheInbox() {
    loop.setStateMachine(() -> 0);
    assertThat(loop.submitQuery(() -> 1).join()).isEqualTo(1);
    assertThat(loop.submitQuery(() -> 2).join()).isEqualTo(2);
  }

  @Test
  void busyTimeSpansStepsAndEndsWhenTheLoopWaits() throws InterruptedException {
    waitUntil(() -> loop.measureBusyNanos() == 0);

    loop.setStateMachine(() -> 0);
    waitUntil(() -> loop.measureBusyNanos() > TimeUnit.MILLISECONDS.toNanos(100));

    loop.setStateMachine(() -> Clock.NEVER);
    waitUntil(() -> loop.measureBusyNanos() == 0);
  }

  /** The class's timeout fails a test whose {@code condition} never holds. */
  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(1);
    }
  }

  @Test
  void fullInboxDropsMessagesButNotCallbacks() throws InterruptedException {
    CompletableFuture<Void> release = new CompletableFuture<>();
    loop.execute(release::join);
    assertThat(loop.offerMessage(64 << 20, () -> {})).isTrue();
    assertThat(loop.offerMessage(1, () -> {})).isFalse();
    CountDownLatch callback = new CountDownLatch(1);
    loop.execute(callback::countDown);

    release.complete(null);
    callback.await();
    assertThat(loop.offerMessage(1, () -> {})).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"IllegalStateException", "NumberFormatException", "OutOfMemoryError"})
  void failedThreadEndsTheProcess(String failure) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                FailingProcess.class.getName(),
                failure)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).isEqualTo(FatalErrors.EXIT_CODE);
    assertThat(output).contains(failure);
  }
}
