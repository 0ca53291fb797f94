package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.avro.WriterSchema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares the stored schemas that one event loop uses for a topic with the registry's, because a
 * registry that is reset or replaced reuses ids. A registry that fails or lacks an id changes
 * nothing. See journal/reused-schema-ids.md.
 */
final class SchemaIdChecks {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(7);
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A shorter wait would mostly end before the registry's answer. */
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Records wait for at most this part of the time, however many ids they have. */
  private static final int WAIT_DIVISOR = 10;

  private static final int MAX_SAMPLE_BYTES = 16 << 10;

  /** A record that was passed on unchecked. {@code value} is null if it is too large to keep. */
  private record Sample(Runnable reader, long offset, byte @Nullable [] value) {}

  private final SchemaEnvironment environment;
  private final RegistryTopic topic;

  /** The ids that are in use or have a conflict. */
  private final Map<Integer, CheckedId> ids = new HashMap<>();

  private final Map<Runnable, String> failuresByReader = new HashMap<>();

  /** The time for which records may wait is a part of the time since this instant. */
  private long waitBudgetStartNanos = Long.MIN_VALUE;

  /** Whether the last check that has ended took longer than records may wait. */
  private boolean isRegistrySlow;

  SchemaIdChecks(SchemaEnvironment environment, RegistryTopic topic) {
    this.environment = environment;
    this.topic = topic;
  }

  /**
   * Returns false while the first records of {@code id} after a pause wait for its check, and runs
   * {@code reader} at the end of that. An id in use is checked at intervals, and nothing waits.
   */
  boolean pollCheck(int id, WriterSchema.Parsed stored, Runnable reader) {
    CheckedId checked = ids.computeIfAbsent(id, CheckedId::new);
    if (!checked.isActive) {
      checked.isActive = true;
      checked.startWait();
      checked.startCheck(stored);
    }
    checked.isUsed = true;
    checked.lastUseNanos = getNanos();
    if (checked.isWaiting) {
      checked.waiters.add(reader);
    }
    return !checked.isWaiting;
  }

  /** Takes the last value of {@code id} that {@code reader} has passed on, for the next check. */
  void recordValue(int id, Runnable reader, long offset, byte[] bytes, int start, int end) {
    CheckedId checked = ids.get(id);
    if (checked != null && checked.conflict == null) {
      checked.sample =
          new Sample(
              reader,
              offset,
              end - start > MAX_SAMPLE_BYTES ? null : Arrays.copyOfRange(bytes, start, end));
    }
  }

  /** Returns the registry's last schema for {@code id} if it differs from the stored one. */
  WriterSchema.@Nullable Parsed findConflict(int id) {
    CheckedId checked = ids.get(id);
    return checked == null ? null : checked.conflict;
  }

  /** Throws if {@code reader} may have passed on a record of another schema before its check. */
  void checkPassedRecords(Runnable reader) {
    String failure = failuresByReader.get(reader);
    if (failure != null) {
      throw new PermanentFailureException(failure);
    }
  }

  String describeConflict(int id, long offset) {
    return "The record at offset %d of topic '%s' has schema id %d, for which the registry %s now has another schema than the job has stored. Records with that id may have been misread since its last check. Restore the registry's ids, or submit a new job with a start_from"
        .formatted(offset, topic.topic(), id, topic.registryUrl());
  }

  void cancelRequests(Runnable reader) {
    failuresByReader.remove(reader);
    for (CheckedId checked : ids.values()) {
      checked.waiters.remove(reader);
      if (checked.sample != null && checked.sample.reader.equals(reader)) {
        checked.sample = null;
      }
    }
  }

  private long getNanos() {
    return environment.clock().getNanos();
  }

  private final class CheckedId {
    private final int id;
    private final Set<Runnable> waiters = new LinkedHashSet<>();

    /** False during a pause of the id, when no check is running or scheduled. */
    private boolean isActive;

    private WriterSchema.@Nullable Parsed conflict;
    private @Nullable Sample sample;

    /** Whether a reader has used the id since the start of the last check. */
    private boolean isUsed;

    private long lastUseNanos;
    private boolean isWaiting;
    private long waitStartNanos;

    CheckedId(int id) {
      this.id = id;
    }

    void startWait() {
      waitStartNanos = getNanos();
      waitBudgetStartNanos =
          Math.max(waitBudgetStartNanos, waitStartNanos - WAIT_DIVISOR * MAX_WAIT_NANOS);
      long budgetNanos = (waitStartNanos - waitBudgetStartNanos) / WAIT_DIVISOR;
      isWaiting = budgetNanos >= MIN_WAIT_NANOS && !isRegistrySlow;
      if (isWaiting) {
        environment.timer().scheduleAction(budgetNanos, this::endWait);
      }
    }

    void startCheck(WriterSchema.Parsed expected) {
      long startNanos = getNanos();
      Sample checkedSample = sample;
      isUsed = false;
      Callback<WriterSchema> comparison =
          Callback.of(
              registered -> {
                compareSchemas(expected, registered);
                // A later record may have been written after the registry's answer.
                sample = Objects.equals(sample, checkedSample) ? null : sample;
                finishCheck(expected, startNanos);
              },
              failure -> finishCheck(expected, startNanos));
      environment
          .registry()
          .requestSchema(
              topic,
              id,
              Callback.of(
                  registered ->
                      environment.background().submit(registered::parseSchema, comparison),
                  comparison::handleFailure));
    }

    /** The records of a JSON or Protobuf schema are rejected as invalid under the stored one. */
    private void compareSchemas(WriterSchema.Parsed expected, WriterSchema registered) {
      WriterSchema.Parsed other =
          registered instanceof WriterSchema.Parsed parsed && !expected.hasSameEncoding(parsed)
              ? parsed
              : null;
      conflict = other;
      Sample passed = sample;
      if (other != null
          && passed != null
          && (passed.value == null || other.isValidValue(passed.value, 0, passed.value.length))) {
        failuresByReader.put(passed.reader, describeConflict(id, passed.offset));
        passed.reader.run();
      }
    }

    private void finishCheck(WriterSchema.Parsed expected, long startNanos) {
      isRegistrySlow = getNanos() - startNanos >= MAX_WAIT_NANOS;
      endWait();
      long untilPauseNanos = Math.max(0, lastUseNanos + PAUSE_NANOS - getNanos());
      environment
          .timer()
          .scheduleAction(
              Math.min(INTERVAL_NANOS, untilPauseNanos), () -> continueChecks(expected));
    }

    private void continueChecks(WriterSchema.Parsed expected) {
      if (isUsed) {
        startCheck(expected);
        return;
      }
      isActive = false;
      sample = null;
      if (conflict == null) {
        ids.remove(id);
      }
    }

    private void endWait() {
      if (isWaiting) {
        isWaiting = false;
        waitBudgetStartNanos =
            Math.min(
                getNanos(), waitBudgetStartNanos + WAIT_DIVISOR * (getNanos() - waitStartNanos));
        List.copyOf(waiters).forEach(Runnable::run);
        waiters.clear();
      }
    }
  }
}
