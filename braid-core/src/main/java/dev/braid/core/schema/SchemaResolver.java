package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.connector.InputStall;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The schemas that one event loop knows of one job. It retries a lookup while a reader waits. */
final class SchemaResolver {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaResolver.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SchemaEnvironment environment;
  private final SchemaStore store;
  private final String jobName;
  private final String registryUrl;
  private final Map<Integer, Lookup> lookups = new HashMap<>();
  private WriterSchemas schemas = WriterSchemas.NONE;

  SchemaResolver(
      SchemaEnvironment environment, String jobName, String uniqueName, String registryUrl) {
    this.environment = environment;
    this.store = new SchemaStore(environment.store(), uniqueName);
    this.jobName = jobName;
    this.registryUrl = registryUrl;
  }

  WriterSchemas getSchemas() {
    return schemas;
  }

  /**
   * Runs {@code onResolved} once {@link #getSchemas} has {@code id}. A repetition has no effect.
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

    Lookup(int id) {
      this.id = id;
    }

    void startAttempt() {
      store.resolveSchema(
          id, this::requestCandidate, Callback.of(this::parseSchema, this::handleFailure));
    }

    /** The registry may have changed since a damaged schema was used, so an operator decides. */
    private void requestCandidate(boolean isDamaged, Callback<StoredSchema> callback) {
      if (isDamaged) {
        callback.handleFailure(store.createDamageException(id));
      } else {
        environment.registry().requestSchema(registryUrl, id, callback);
      }
    }

    private void parseSchema(StoredSchema stored) {
      environment
          .background()
          .submit(stored::parseSchema, Callback.of(this::handleSchema, this::handleFailure));
    }

    private void handleSchema(WriterSchema schema) {
      schemas = schemas.withSchema(id, schema);
      lookups.remove(id);
      waiters.forEach(Runnable::run);
    }

    private void handleFailure(Exception failure) {
      String description = SchemaException.describeFailure(failure);
      if (!description.equals(lastFailure)) {
        LOG.warn("Job {} waits for schema id {}: {}", jobName, id, description);
      }
      lastFailure = description;
      environment.timer().scheduleAction(RETRY_DELAY_NANOS, this::retryIfNeeded);
    }

    private void retryIfNeeded() {
      if (waiters.isEmpty()) {
        lookups.remove(id);
      } else {
        startAttempt();
      }
    }
  }
}
