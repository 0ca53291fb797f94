package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.connector.InputStall;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares the stored schemas that one event loop uses for a topic with the registry's, because a
 * registry that is reset or replaced reuses ids. A schema is registered before its first record is
 * written, so a check covers the records that existed at its start. Checks are numbered in the
 * order of their starts. See journal/reused-schema-ids.md.
 */
final class SchemaIdChecks {
  /** Between the starts of two checks of one id. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_SAMPLE_BYTES = 16 << 10;

  /**
   * A record that was passed on unchecked, and that check {@code firstCheck} or a later one covers.
   * {@code value} is null if it is too large to keep.
   */
  private record Sample(Runnable reader, long firstCheck, long offset, byte @Nullable [] value) {}

  /** The last of consecutive denied checks, and when the first of them began. */
  private record Denial(String message, long startNanos) {}

  private final SchemaEnvironment environment;
  private final RegistryTopic topic;

  /** The ids that are in use or have a conflict. */
  private final Map<Integer, CheckedId> ids = new LinkedHashMap<>();

  private final Map<Runnable, String> failuresByReader = new HashMap<>();
  private final Map<Runnable, Runnable> startListenersByReader = new LinkedHashMap<>();
  private final Map<Runnable, Long> firstChecksByWaiter = new HashMap<>();
  private final RegistryRateLimiter rateLimiter = new RegistryRateLimiter();

  /** The ids whose next check waits for {@link #rateLimiter}. */
  private final Set<CheckedId> queuedIds = new LinkedHashSet<>();

  private boolean isStartScheduled;
  private long nextCheck = 1;

  /** Follows the duration of the last answer, so that records wait for a slow registry too. */
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  /**
   * Whether a check has exceeded its timeout, and none has been answered or failed in time since.
   */
  private boolean isRegistrySilent;

  SchemaIdChecks(SchemaEnvironment environment, RegistryTopic topic) {
    this.environment = environment;
    this.topic = topic;
  }

  /** Returns the number of the next check, and runs {@code beforeStart} just before its start. */
  long subscribeToNextCheck(Runnable reader, Runnable beforeStart) {
    startListenersByReader.put(reader, beforeStart);
    return nextCheck;
  }

  /** Requests the checks of all ids in use together, so that their waits do not add up. */
  void prefetchChecks(long firstCheck) {
    for (CheckedId checked : ids.values()) {
      if (checked.isInUse()) {
        checked.requestCheck(firstCheck);
      }
    }
  }

  /**
   * Returns false until a check of {@code id} with the number {@code firstCheck} or a higher one
   * has ended without a denial, and runs {@code reader} after each. Nothing waits for a silent
   * registry.
   */
  boolean pollCheck(int id, WriterSchema.Parsed stored, long firstCheck, Runnable reader) {
    CheckedId checked = ids.computeIfAbsent(id, unused -> new CheckedId(id, stored));
    boolean isDecided = checked.decidedCheck >= firstCheck;
    checked.requestCheck(isDecided ? firstCheck : Math.max(firstCheck, checked.endedCheck + 1));
    checked.lastUseNanos = getNanos();
    if (checked.decidedCheck >= firstCheck || checked.isOverdue || isRegistrySilent) {
      firstChecksByWaiter.remove(reader);
      return true;
    }
    checked.waiters.add(reader);
    firstChecksByWaiter.put(reader, firstCheck);
    return false;
  }

  /** Describes the denial for which the record at {@code offset} waits, if there is one. */
  @Nullable InputStall findStall(int id, long firstCheck, long offset) {
    CheckedId checked = ids.get(id);
    if (checked == null || checked.denial == null || checked.decidedCheck >= firstCheck) {
      return null;
    }
    return new InputStall(
        InputStall.Cause.SCHEMA_UNAVAILABLE,
        getNanos() - checked.denial.startNanos,
        "The record at offset %d waits for the comparison of schema id %d, but %s"
            .formatted(offset, id, checked.denial.message));
  }

  /**
   * Returns whether the records that need {@code firstCheck} pass without the registry's answer.
   */
  boolean isUnanswered(int id, long firstCheck) {
    CheckedId checked = ids.get(id);
    return checked != null && checked.conflict == null && checked.answeredCheck < firstCheck;
  }

  /** Keeps the last value of an {@link #isUnanswered} id for the registry's next answer. */
  void recordValue(
      int id, long firstCheck, Runnable reader, long offset, byte[] bytes, int start, int end) {
    byte[] value = end - start > MAX_SAMPLE_BYTES ? null : Arrays.copyOfRange(bytes, start, end);
    Objects.requireNonNull(ids.get(id)).sample = new Sample(reader, firstCheck, offset, value);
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
    return "The record at offset %d of topic '%s' has schema id %d, for which the registry %s now has another schema than the job has stored. Records with that id may have been misread while the registry did not answer. Restore the registry's ids, or submit a new job with a start_from"
        .formatted(offset, topic.topic(), id, topic.registryUrl());
  }

  void cancelRequests(Runnable reader) {
    failuresByReader.remove(reader);
    startListenersByReader.remove(reader);
    firstChecksByWaiter.remove(reader);
    for (CheckedId checked : ids.values()) {
      checked.waiters.remove(reader);
      if (checked.sample != null && checked.sample.reader.equals(reader)) {
        checked.sample = null;
      }
    }
  }

  /** Prefetched checks come last, so that ids in rare use do not delay the records of others. */
  private void startQueuedChecks() {
    while (!isStartScheduled && !queuedIds.isEmpty()) {
      long delayNanos = rateLimiter.tryAcquireToken(getNanos());
      if (delayNanos > 0) {
        isStartScheduled = true;
        environment.timer().scheduleAction(delayNanos, this::handleStartTimer);
        return;
      }
      CheckedId next =
          queuedIds.stream()
              .filter(checked -> !checked.waiters.isEmpty() || checked.sample != null)
              .findFirst()
              .orElse(queuedIds.iterator().next());
      queuedIds.remove(next);
      next.startCheck();
    }
  }

  private void handleStartTimer() {
    isStartScheduled = false;
    startQueuedChecks();
  }

  private long getNanos() {
    return environment.clock().getNanos();
  }

  private final class CheckedId {
    private final int id;
    private final WriterSchema.Parsed stored;
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private WriterSchema.@Nullable Parsed conflict;
    private @Nullable Sample sample;
    private @Nullable Denial denial;
    private long startedCheck;
    private long endedCheck;

    /** The last check that has ended without a denial, and thus lets its records pass. */
    private long decidedCheck;

    private long answeredCheck;

    /** The lowest number of a check that covers all requests so far. */
    private long requestedCheck;

    /** Whether a check is queued or running, or has started within {@link #MIN_INTERVAL_NANOS}. */
    private boolean isBusy;

    /** Whether the running check has exceeded its timeout. */
    private boolean isOverdue;

    private long lastUseNanos;

    CheckedId(int id, WriterSchema.Parsed stored) {
      this.id = id;
      this.stored = stored;
    }

    boolean isInUse() {
      return getNanos() - lastUseNanos < IDLE_TIMEOUT_NANOS;
    }

    void requestCheck(long firstCheck) {
      requestedCheck = Math.max(requestedCheck, firstCheck);
      if (!isBusy && startedCheck < requestedCheck) {
        enqueueCheck();
      }
    }

    private void enqueueCheck() {
      isBusy = true;
      queuedIds.add(this);
      startQueuedChecks();
    }

    private void startCheck() {
      startListenersByReader.values().forEach(Runnable::run);
      startListenersByReader.clear();
      long startNanos = getNanos();
      long check = nextCheck++;
      startedCheck = check;
      environment.timer().scheduleAction(timeoutNanos, () -> handleTimeout(check));
      Callback<WriterSchema> comparison =
          Callback.of(
              registered -> {
                compareSchemas(stored, registered);
                finishCheck(startNanos, /* failure= */ null);
              },
              failure -> finishCheck(startNanos, failure));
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

    private void handleTimeout(long check) {
      if (endedCheck < check) {
        isOverdue = true;
        isRegistrySilent = true;
        List.copyOf(ids.values()).forEach(CheckedId::notifyWaiters);
      }
    }

    private void finishCheck(long startNanos, @Nullable Exception failure) {
      boolean isAnswered =
          failure == null || (failure instanceof SchemaException cause && cause.isNotFound());
      endedCheck = startedCheck;
      if (failure instanceof SchemaException cause && cause.isDenial()) {
        denial =
            new Denial(
                SchemaException.describeFailure(cause),
                denial == null ? startNanos : denial.startNanos);
        rateLimiter.recordDenial(startNanos, getNanos());
      } else {
        denial = null;
        decidedCheck = startedCheck;
        rateLimiter.reduceBackoff();
      }
      boolean hasResponded = isAnswered || denial != null;
      if (hasResponded) {
        timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, 2 * (getNanos() - startNanos));
      }
      if (isAnswered) {
        answeredCheck = startedCheck;
        sample = sample != null && sample.firstCheck > answeredCheck ? sample : null;
      }
      isRegistrySilent = isOverdue && !hasResponded;
      isOverdue = false;
      environment
          .timer()
          .scheduleAction(
              Math.max(0, startNanos + MIN_INTERVAL_NANOS - getNanos()), this::continueChecks);
      notifyWaiters();
    }

    private void continueChecks() {
      isBusy = false;
      if (startedCheck < requestedCheck) {
        enqueueCheck();
      } else {
        scheduleIdleTimeout(startedCheck);
      }
    }

    private void scheduleIdleTimeout(long lastCheck) {
      environment.timer().scheduleAction(IDLE_TIMEOUT_NANOS, () -> handleIdleTimeout(lastCheck));
    }

    private void handleIdleTimeout(long lastCheck) {
      if (isBusy || startedCheck != lastCheck) {
        return;
      }
      if (sample != null) {
        enqueueCheck();
      } else if (isInUse() || coversWaitingReader()) {
        scheduleIdleTimeout(lastCheck);
      } else if (conflict == null) {
        ids.remove(id);
      }
    }

    /** A reader that waits for other ids would otherwise repeat each check for each record. */
    private boolean coversWaitingReader() {
      return firstChecksByWaiter.values().stream().anyMatch(first -> first <= decidedCheck);
    }

    private void notifyWaiters() {
      List<Runnable> notified = List.copyOf(waiters);
      waiters.clear();
      notified.forEach(Runnable::run);
    }
  }
}
