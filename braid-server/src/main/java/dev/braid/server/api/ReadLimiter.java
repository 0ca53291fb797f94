package dev.braid.server.api;

import dev.braid.server.http.HttpException;
import dev.braid.server.http.Response;
import dev.braid.server.runtime.ByteBudget;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the heap of unanswered reads, which pile up while one of their keys recovers. */
final class ReadLimiter {
  /** An estimate for a key's parsed form, its query, its result and its part of the reply. */
  private static final int KEY_OVERHEAD_BYTES = 400;

  /** The same for a request's target, futures and callbacks. */
  private static final int REQUEST_OVERHEAD_BYTES = 2_048;

  private final ByteBudget budget;

  ReadLimiter(long limitBytes) {
    budget = new ByteBudget(limitBytes);
  }

  /** Starts {@code read}, or throws an {@link HttpException} if the limit is reached. */
  CompletableFuture<Response> runRead(
      int keyCount, int keyBytes, Supplier<CompletableFuture<Response>> read) {
    long costBytes = REQUEST_OVERHEAD_BYTES + (long) KEY_OVERHEAD_BYTES * keyCount + 4L * keyBytes;
    if (!budget.tryReserve(costBytes)) {
      throw HttpException.ofUnavailable("too many reads are waiting on this worker");
    }
    return read.get().whenComplete((response, failure) -> budget.release(costBytes));
  }
}
