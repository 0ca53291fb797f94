package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.connector.InputStall;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The schemas that one event loop knows of one job's topic. It retries a lookup while a reader
 * waits.
 */
final class SchemaResolver {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaResolver.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SchemaEnvironment environment;
  private final SchemaStore store;
  private final String jobName;
  private final RegistryTopic topic;
  private final SchemaIdChecks idChecks;
  private final Map<Integer, Lookup> lookups = new HashMap<>();

  SchemaResolver(
      SchemaEnvironment environment, String jobName, String uniqueName, RegistryTopic topic) {
    this.environment = environment;
    this.store = new SchemaStore(environment.store(), uniqueName);
    this.jobName = jobName;
    this.topic = topic;
    this.idChecks = new SchemaIdChecks(environment, topic);
  }

  SchemaIdChecks getIdChecks() {
    return idChecks;
  }

  long getBatchLimitBytes() {
    return environment.cache().getBatchLimitBytes();
  }

  /** Returns the schema if this worker has it. Another loop may have resolved it. */
  @Nullable WriterSchema findSchema(int id) {
    WriterSchema schema = environment.cache().findSchema(store.uniqueName(), id);
    Lookup lookup = schema == null ? null : lookups.get(id);
    if (lookup != null) {
      lookup.finish();
    }
    return schema;
  }

  /**
   * Returns whether the store lacked {@code id} after {@code sinceNanos}, and this resolver has not
   * returned its schema since. A lookup counts only once an attempt has failed.
   */
  boolean isUnstoredSince(int id, long sinceNanos) {
    Lookup lookup = lookups.get(id);
    return lookup != null && lookup.hasFailed && lookup.unstoredNanos > sinceNanos;
  }

  /**
   * Runs {@code onResolved} once {@link #findSchema} has {@code id}, and whenever {@link
   * #isUnstoredSince} may have changed. A repetition has no effect.
   */
  void requestSchema(int id, Runnable onResolved) {
    Lookup lookup = lookups.get(id);
    if (lookup == null) {
      lookup = new Lookup(id);
      lookups.put(id, lookup);
      lookup.startAttempt();
    }
    lookup.waiters.add(onResolved);
  }

  void cancelRequests(Runnable onResolved) {
    lookups.values().forEach(lookup -> lookup.waiters.remove(onResolved));
    idChecks.cancelRequests(onResolved);
  }

  @Nullable InputStall findStall(int id, long offset) {
    Lookup lookup = lookups.get(id);
    if (lookup == null) {
      return null;
    }
    return new InputStall(
        InputStall.Cause.SCHEMA_UNAVAILABLE,
        environment.clock().getNanos() - lookup.startNanos,
        "The record at offset %d needs schema id %d, but %s. `braid schemas %s --id %d` can supply the schema or reject such records"
            .formatted(offset, id, lookup.lastFailure, jobName, id));
  }

  private final class Lookup {
    private final int id;
    private final long startNanos = environment.clock().getNanos();
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private String lastFailure = "neither the store nor the registry has answered yet";
    private boolean hasFailed;

    /** When the last attempt began that found neither object of the id. */
    private long unstoredNanos = Long.MIN_VALUE;

    Lookup(int id) {
      this.id = id;
    }

    void startAttempt() {
      long attemptNanos = environment.clock().getNanos();
      store.resolveSchema(
          id,
          (isDamaged, callback) -> requestCandidate(attemptNanos, isDamaged, callback),
          Callback.of(this::parseSchema, this::handleFailure));
    }

    /** The registry may have changed since a damaged schema was used, so an operator decides. */
    private void requestCandidate(
        long attemptNanos, boolean isDamaged, Callback<StoredSchema> callback) {
      if (isDamaged) {
        callback.handleFailure(store.createDamageException(id));
      } else {
        unstoredNanos = attemptNanos;
        environment.registry().requestSchema(topic, id, callback);
        notifyWaiters();
      }
    }

    private void parseSchema(StoredSchema stored) {
      environment
          .background()
          .submit(stored::parseSchema, Callback.of(this::handleSchema, this::handleFailure));
    }

    private void handleSchema(WriterSchema schema) {
      environment.cache().addSchema(store.uniqueName(), id, schema);
      finish();
    }

    void finish() {
      lookups.remove(id, this);
      notifyWaiters();
      waiters.clear();
    }

    private void notifyWaiters() {
      List.copyOf(waiters).forEach(Runnable::run);
    }

    private void handleFailure(Exception failure) {
      String description = SchemaException.describeFailure(failure);
      if (!description.equals(lastFailure)) {
        LOG.warn("Job {} waits for schema id {}: {}", jobName, id, description);
      }
      lastFailure = description;
      hasFailed = true;
      notifyWaiters();
      environment.timer().scheduleAction(RETRY_DELAY_NANOS, this::retryIfNeeded);
    }

    private void retryIfNeeded() {
      if (waiters.isEmpty()) {
        lookups.remove(id, this);
      } else {
        startAttempt();
      }
    }
  }
}
