package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.core.avro.WriterSchema;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SchemaEnvironment environment;
  private final RegistryTopic topic;
  private final Map<Integer, Check> checks = new HashMap<>();

  /** Whether the last check that has ended, or a running one, has exceeded the timeout. */
  private boolean isRegistrySlow;

  SchemaIdChecks(SchemaEnvironment environment, RegistryTopic topic) {
    this.environment = environment;
    this.topic = topic;
  }

  /**
   * Starts a check of {@code id} if one is due. Returns false if records have to wait for it, and
   * then runs {@code onChecked}. They wait only if the id was not in use during the last interval.
   */
  boolean pollCheck(int id, WriterSchema.Parsed stored, Runnable onChecked) {
    long nowNanos = environment.clock().getNanos();
    Check check = checks.get(id);
    if (check == null || (!check.isRunning && nowNanos - check.startNanos >= INTERVAL_NANOS)) {
      boolean isOutdated =
          check == null || nowNanos - check.startNanos >= INTERVAL_NANOS + TIMEOUT_NANOS;
      check = new Check(check == null ? null : check.conflict, isOutdated);
      checks.values().removeIf(earlier -> earlier.isObsolete(nowNanos));
      checks.put(id, check);
      check.start(id, stored);
    }
    if (!check.isRunning || !check.isAwaited || isRegistrySlow) {
      return true;
    }
    check.waiters.add(onChecked);
    return false;
  }

  /** Returns the registry's last schema for {@code id} if it differs from the stored one. */
  @Nullable WriterSchema findConflict(int id) {
    Check check = checks.get(id);
    return check == null ? null : check.conflict;
  }

  String describeConflict(int id, long offset) {
    return "The record at offset %d of topic '%s' has schema id %d, for which the registry %s now has another schema than the job has stored. Records of the last %d s may have been misread. Restore the registry's ids, or submit a new job with a start_from"
        .formatted(
            offset,
            topic.topic(),
            id,
            topic.registryUrl(),
            TimeUnit.NANOSECONDS.toSeconds(INTERVAL_NANOS + TIMEOUT_NANOS));
  }

  void cancelRequests(Runnable onChecked) {
    checks.values().forEach(check -> check.waiters.remove(onChecked));
  }

  private final class Check {
    private final long startNanos = environment.clock().getNanos();
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private @Nullable WriterSchema conflict;
    private boolean isAwaited;
    private boolean isRunning = true;

    Check(@Nullable WriterSchema conflict, boolean isAwaited) {
      this.conflict = conflict;
      this.isAwaited = isAwaited;
    }

    boolean isObsolete(long nowNanos) {
      return !isRunning
          && conflict == null
          && nowNanos - startNanos >= INTERVAL_NANOS + TIMEOUT_NANOS;
    }

    void start(int id, WriterSchema.Parsed stored) {
      environment.timer().scheduleAction(TIMEOUT_NANOS, this::handleTimeout);
      environment
          .registry()
          .requestSchema(
              topic,
              id,
              Callback.of(registered -> parseSchema(stored, registered), failure -> finish()));
    }

    private void parseSchema(WriterSchema.Parsed stored, StoredSchema registered) {
      environment
          .background()
          .submit(
              registered::parseSchema,
              Callback.of(parsed -> compareSchemas(stored, parsed), failure -> finish()));
    }

    private void compareSchemas(WriterSchema.Parsed stored, WriterSchema registered) {
      conflict = stored.hasSameEncoding(registered) ? null : registered;
      finish();
    }

    private void handleTimeout() {
      if (isRunning) {
        isRegistrySlow = true;
        endWait();
      }
    }

    private void finish() {
      isRunning = false;
      isRegistrySlow = environment.clock().getNanos() - startNanos >= TIMEOUT_NANOS;
      endWait();
    }

    private void endWait() {
      isAwaited = false;
      List.copyOf(waiters).forEach(Runnable::run);
      waiters.clear();
    }
  }
}
