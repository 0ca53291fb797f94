package dev.braid.state.store;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The reads of one store that hold or await a part of a {@link BufferBudget}. */
final class BufferReservations {
  /** A read that hangs must not hold up the worker's other stores for longer. */
  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final StoreContext context;
  private final BufferBudget budget;
  private final ArrayDeque<Request> requests = new ArrayDeque<>(0);
  private final Set<Reservation> reservations = new LinkedHashSet<>(0);

  private record Request(long byteCount, Consumer<Runnable> read) {}

  private final class Reservation implements Runnable {
    final long byteCount;

    Reservation(long byteCount) {
      this.byteCount = byteCount;
    }

    @Override
    public void run() {
      if (reservations.remove(this)) {
        budget.releaseBytes(byteCount);
      }
    }
  }

  BufferReservations(StoreContext context, BufferBudget budget) {
    this.context = context;
    this.budget = budget;
  }

  /**
   * Runs {@code read} now or from a later step, with the action that releases its {@code byteCount}
   * bytes. While any store waits, all have to poll, so that none can keep reusing its bytes.
   */
  void reserveBytes(long byteCount, Consumer<Runnable> read) {
    Request request = new Request(byteCount, read);
    if (budget.waitingStoreCount.get() == 0 && budget.tryReserveBytes(byteCount)) {
      startRead(request);
      return;
    }
    if (requests.isEmpty()) {
      budget.waitingStoreCount.incrementAndGet();
      schedulePoll();
    }
    requests.add(request);
  }

  void close() {
    if (!requests.isEmpty()) {
      requests.clear();
      budget.waitingStoreCount.decrementAndGet();
    }
    List.copyOf(reservations).forEach(Reservation::run);
  }

  private void schedulePoll() {
    context.scheduleAction(context.getNanos() + FetchSlots.POLL_NANOS, this::pollBudget);
    context.requestStep();
  }

  private void pollBudget() {
    while (budget.tryReserveBytes(requests.element().byteCount())) {
      Request request = requests.remove();
      boolean isLast = requests.isEmpty();
      if (isLast) {
        budget.waitingStoreCount.decrementAndGet();
      }
      startRead(request);
      if (isLast) {
        return;
      }
    }
    schedulePoll();
  }

  private void startRead(Request request) {
    Reservation reservation = new Reservation(request.byteCount());
    reservations.add(reservation);
    context.scheduleAction(context.getNanos() + MAX_HOLD_NANOS, reservation);
    request.read().accept(reservation);
  }
}
