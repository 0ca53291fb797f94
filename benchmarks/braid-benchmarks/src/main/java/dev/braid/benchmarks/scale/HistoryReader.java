package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.Deadline;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Reads tracked keys, seeded keys and the hottest seller over HTTP, and checks every reply. */
final class HistoryReader implements AutoCloseable {
  private static final int THREADS_PER_VIEW = 2;
  private static final int POLL_PERIOD_MILLIS = 200;
  private static final int TRACKED_BATCH_KEY_COUNT = 400;
  private static final int SEEDED_BATCH_KEY_COUNT = 50;

  /**
   * What the reader needs to know of the job.
   *
   * @param seededRowCount the number of seeded rows that each owner has at least
   * @param clockError the most by which a worker's wall clock is ahead of this machine's
   */
  record Settings(
      String hotKey,
      int ownerCount,
      int seededRowCount,
      int seededUpdateCount,
      Duration clockError) {}

  private final ReaderPool readers;
  private final TrackedEvents events;
  private final Function<View, RowChecker> checkers;
  private final PromiseViolations violations;
  private final Settings settings;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool((THREADS_PER_VIEW + 1) * View.values().length + 1);
  private final List<Future<?>> polls = new ArrayList<>();
  private final LongAdder seededRowCount = new LongAdder();
  private final LongAdder unavailableCount = new LongAdder();
  private Row lastHotRow = Row.ABSENT;

  HistoryReader(
      ReaderPool readers,
      TrackedEvents events,
      Function<View, RowChecker> checkers,
      PromiseViolations violations,
      Settings settings) {
    this.readers = readers;
    this.events = events;
    this.checkers = checkers;
    this.violations = violations;
    this.settings = settings;
  }

  void startPolling(LongSupplier sentEventCount) {
    schedulePoll(this::readHotKey);
    for (View view : View.values()) {
      for (int thread = 0; thread < THREADS_PER_VIEW; thread++) {
        schedulePoll(() -> readTrackedKeys(view, drawTrackedKeys(sentEventCount.getAsLong())));
      }
      if (settings.seededRowCount() > 0) {
        schedulePoll(
            () ->
                readSeededKeys(
                    view,
                    ThreadLocalRandom.current()
                        .ints(SEEDED_BATCH_KEY_COUNT, 0, settings.ownerCount())
                        .toArray()));
      }
    }
  }

  /** Checks that each tracked key has all its events, and each owner one of its seeded rows. */
  void checkFinalRows(Duration timeout) throws InterruptedException, ExecutionException {
    for (Future<?> poll : polls) {
      // A periodic task ends only by an exception.
      if (!poll.cancel(false)) {
        poll.get();
      }
    }
    Deadline deadline = new Deadline(timeout);
    for (View view : View.values()) {
      for (int key :
          readUntilExact(events.countKeys(), keys -> readTrackedKeys(view, keys), deadline)) {
        violations.addViolation(
            Promise.P1,
            events.formatKey(view, key) + " is unavailable or lacks an event in the end");
      }
      int seededOwnerCount = settings.seededRowCount() > 0 ? settings.ownerCount() : 0;
      for (int owner :
          readUntilExact(seededOwnerCount, owners -> readSeededKeys(view, owners), deadline)) {
        violations.addViolation(
            Promise.P1,
            "the seeded rows of "
                + TaskLayout.formatOwner(view, owner)
                + " are unavailable or lack an update in the end");
      }
    }
  }

  String describeChecks() {
    return "checked %d rows of %d tracked keys in each view, and %d seeded rows; %d results were unavailable"
        .formatted(
            Arrays.stream(View.values())
                .map(checkers)
                .mapToLong(RowChecker::getTrackedRowCount)
                .sum(),
            events.countKeys(),
            seededRowCount.sum(),
            unavailableCount.sum());
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  private void schedulePoll(Runnable poll) {
    polls.add(
        scheduler.scheduleWithFixedDelay(
            poll,
            ThreadLocalRandom.current().nextInt(POLL_PERIOD_MILLIS),
            POLL_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS));
  }

  /** Returns the numbers below {@code count} that {@code reader} still returns at the deadline. */
  private static int[] readUntilExact(int count, UnaryOperator<int[]> reader, Deadline deadline) {
    int[] pending = IntStream.range(0, count).toArray();
    do {
      int[] numbers = pending;
      pending =
          IntStream.iterate(
                  0, start -> start < numbers.length, start -> start + TRACKED_BATCH_KEY_COUNT)
              .mapToObj(
                  start ->
                      Arrays.copyOfRange(
                          numbers,
                          start,
                          Math.min(numbers.length, start + TRACKED_BATCH_KEY_COUNT)))
              .map(reader)
              .flatMapToInt(Arrays::stream)
              .toArray();
    } while (pending.length > 0 && deadline.waitForRetry());
    return pending;
  }

  /** Draws active keys, and for a tenth of the batch any that has had an event. */
  private static int[] drawTrackedKeys(long sentEventCount) {
    int lastKey = TrackedEvents.getKey(Math.max(0, sentEventCount - 1));
    int firstActiveKey = lastKey - lastKey % TrackedEvents.ACTIVE_KEY_COUNT;
    return IntStream.range(0, TRACKED_BATCH_KEY_COUNT)
        .map(
            index ->
                ThreadLocalRandom.current()
                    .nextInt(
                        index % 10 == 0 ? 0 : firstActiveKey,
                        firstActiveKey + TrackedEvents.ACTIVE_KEY_COUNT))
        .distinct()
        .toArray();
  }

  /** Returns the keys whose reply was not the row of all their events. */
  private int[] readTrackedKeys(View view, int[] keys) {
    RowChecker checker = checkers.apply(view);
    long[] earlierBits = Arrays.stream(keys).mapToLong(checker::getPublishedBits).toArray();
    ReaderPool.Reply reply =
        readers.readRows(
            view, Arrays.stream(keys).mapToObj(key -> events.formatKey(view, key)).toList());
    IntStream.Builder incompleteKeys = IntStream.builder();
    for (int index = 0; index < keys.length; index++) {
      Row row = getRow(reply, index);
      if (!row.equals(Row.UNAVAILABLE)) {
        checker.checkTrackedRow(reply.origin(), keys[index], row, earlierBits[index]);
        JsonNode json = reply.results().get(index).row();
        if (json != null && json.hasNonNull("complete_through")) {
          Instant time = Instant.parse(json.path("complete_through").asText());
          checker.checkCompleteness(
              keys[index], row, time.minus(settings.clockError()).toEpochMilli());
        }
      }
      if (row.revenueCents() != TrackedEvents.getBits(keys[index], events.countEvents())) {
        incompleteKeys.add(keys[index]);
      }
    }
    return incompleteKeys.build().toArray();
  }

  /**
   * Reads a random seeded row of each owner, half of the time one that gets an update. Returns the
   * owners that gave no answer, or one from before that update.
   */
  private int[] readSeededKeys(View view, int[] owners) {
    SeededUpdates updates = new SeededUpdates(settings.ownerCount(), settings.seededUpdateCount());
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int number =
        random.nextInt(
            updates.updateCount() > 0 && random.nextBoolean()
                ? updates.countUpdatedRows()
                : settings.seededRowCount());
    List<SeededRows> targets =
        Arrays.stream(owners)
            .mapToObj(owner -> new SeededRows(view, owner, settings.ownerCount()))
            .toList();
    ReaderPool.Reply reply =
        readers.readRows(view, targets.stream().map(rows -> rows.formatKey(number)).toList());
    IntStream.Builder pendingOwners = IntStream.builder();
    for (int index = 0; index < owners.length; index++) {
      Row row = getRow(reply, index);
      if (row.equals(Row.UNAVAILABLE)) {
        pendingOwners.add(owners[index]);
        continue;
      }
      seededRowCount.increment();
      Row expected = updates.createFinalRow(view, owners[index], number);
      if (row.equals(expected)) {
        continue;
      }
      if (row.equals(targets.get(index).createRow(number))) {
        pendingOwners.add(owners[index]);
      } else {
        violations.addViolation(
            Promise.P5,
            "seeded row %d of %s from %s is %s, expected %s"
                .formatted(
                    number,
                    TaskLayout.formatOwner(view, owners[index]),
                    reply.origin(),
                    row,
                    expected));
      }
    }
    return pendingOwners.build().toArray();
  }

  private void readHotKey() {
    ReaderPool.Reply reply = readers.readRows(View.SELLERS, List.of(settings.hotKey()));
    Row row = getRow(reply, 0);
    if (row.equals(Row.UNAVAILABLE)) {
      return;
    }
    if (row.clicks() + row.carts() + row.payments() != row.version()) {
      violations.addViolation(Promise.P5, "the counts of the hottest seller do not add up: " + row);
    }
    if (row.clicks() < lastHotRow.clicks()
        || row.carts() < lastHotRow.carts()
        || row.payments() < lastHotRow.payments()) {
      violations.addViolation(
          Promise.P2,
          "the hottest seller from %s is %s after %s".formatted(reply.origin(), row, lastHotRow));
    }
    lastHotRow = row;
  }

  private Row getRow(ReaderPool.Reply reply, int index) {
    Row row =
        index < reply.results().size() ? Row.ofResult(reply.results().get(index)) : Row.UNAVAILABLE;
    if (row.equals(Row.UNAVAILABLE)) {
      unavailableCount.increment();
    }
    return row;
  }
}
