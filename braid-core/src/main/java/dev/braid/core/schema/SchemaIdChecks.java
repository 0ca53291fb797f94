package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.avro.WriterSchema;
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
  /** Between the starts of two checks of one id, which limits the registry's load. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_SAMPLE_BYTES = 16 << 10;

  /**
   * A record that was passed on unchecked, and that check {@code firstCheck} or a later one covers.
   * {@code value} is null if it is too large to keep.
   */
  private record Sample(Runnable reader, long firstCheck, long offset, byte @Nullable [] value) {}

  private final SchemaEnvironment environment;
  private final RegistryTopic topic;

  /** The ids that are in use or have a conflict. */
  private final Map<Integer, CheckedId> ids = new LinkedHashMap<>();

  private final Map<Runnable, String> failuresByReader = new HashMap<>();
  private final Map<Runnable, Runnable> startListenersByReader = new LinkedHashMap<>();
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
   * has ended, and runs {@code reader} then. Nothing waits for a silent registry.
   */
  boolean pollCheck(int id, WriterSchema.Parsed stored, long firstCheck, Runnable reader) {
    CheckedId checked = ids.computeIfAbsent(id, unused -> new CheckedId(id, stored));
    checked.requestCheck(firstCheck);
    checked.lastUseNanos = getNanos();
    if (checked.endedCheck >= firstCheck || checked.isOverdue || isRegistrySilent) {
      return true;
    }
    checked.waiters.add(reader);
    return false;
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
    private final WriterSchema.Parsed stored;
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private WriterSchema.@Nullable Parsed conflict;
    private @Nullable Sample sample;
    private long startedCheck;
    private long endedCheck;
    private long answeredCheck;

    /** The lowest number of a check that covers all requests so far. */
    private long requestedCheck;

    /** Whether the last check is running, or has started within {@link #MIN_INTERVAL_NANOS}. */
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
        startCheck();
      }
    }

    private void startCheck() {
      startListenersByReader.values().forEach(Runnable::run);
      startListenersByReader.clear();
      long startNanos = getNanos();
      long check = nextCheck++;
      startedCheck = check;
      isBusy = true;
      environment.timer().scheduleAction(timeoutNanos, () -> handleTimeout(check));
      Callback<WriterSchema> comparison =
          Callback.of(
              registered -> {
                compareSchemas(stored, registered);
                finishCheck(startNanos, /* isAnswered= */ true);
              },
              failure ->
                  finishCheck(
                      startNanos,
                      failure instanceof SchemaException refusal && refusal.isRefusal()));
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

    private void finishCheck(long startNanos, boolean isAnswered) {
      endedCheck = startedCheck;
      if (isAnswered) {
        answeredCheck = startedCheck;
        timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, 2 * (getNanos() - startNanos));
        sample = sample != null && sample.firstCheck > answeredCheck ? sample : null;
      }
      isRegistrySilent = isOverdue && !isAnswered;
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
        startCheck();
      } else {
        scheduleIdleTimeout(startedCheck);
      }
    }

    private void scheduleIdleTimeout(long lastCheck) {
      environment.timer().scheduleAction(IDLE_TIMEOUT_NANOS, () -> handleIdleTimeout(lastCheck));
    }

    private void handleIdleTimeout(long lastCheck) {
      if (startedCheck != lastCheck) {
        return;
      }
      if (sample != null) {
        startCheck();
      } else if (isInUse() || coversWaitingReader()) {
        scheduleIdleTimeout(lastCheck);
      } else if (conflict == null) {
        ids.remove(id);
      }
    }

    /** A reader that waits for other ids would otherwise repeat each check for each record. */
    private boolean coversWaitingReader() {
      return ids.values().stream()
          .anyMatch(other -> !other.waiters.isEmpty() && other.requestedCheck <= endedCheck);
    }

    private void notifyWaiters() {
      List<Runnable> notified = List.copyOf(waiters);
      waiters.clear();
      notified.forEach(Runnable::run);
    }
  }
}
