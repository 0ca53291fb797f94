package dev.braid.server.imports;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the parts of a transfer on a few threads. */
public final class ParallelActions {
  private ParallelActions() {}

  /** Returns once all threads have ended. After a failure, no further item is started. */
  public static <T> void runActions(List<T> items, int threadCount, Consumer<T> action) {
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    Runnable loop =
        () -> {
          try {
            for (int index;
                firstFailure.get() == null
                    && (index = nextIndex.getAndIncrement()) < items.size(); ) {
              action.accept(items.get(index));
            }
          } catch (RuntimeException | Error failure) {
            firstFailure.compareAndSet(null, failure);
          }
        };
    CompletableFuture.allOf(
            Stream.generate(
                    () ->
                        CompletableFuture.runAsync(
                            loop, task -> new Thread(task, "transfer").start()))
                .limit(Math.min(threadCount, items.size()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    Throwable failure = firstFailure.get();
    if (failure instanceof Error error) {
      throw error;
    }
    if (failure != null) {
      throw (RuntimeException) failure;
    }
  }
}
