package dev.braid.server.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combines futures. */
public final class Futures {
  private Futures() {}

  /** Returns the results of {@code futures} in order, once all have completed. */
  public static <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }
}
