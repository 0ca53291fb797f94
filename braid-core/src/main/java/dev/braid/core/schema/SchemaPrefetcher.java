package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.core.avro.WriterSchema;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.TimeUnit;

/**
 * Loads a job's stored schemas into the {@link SchemaCache} before a record needs them, so that
 * such a record does not wait for an outage of the store. It evicts no schema.
 */
final class SchemaPrefetcher {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final SchemaEnvironment environment;
  private final SchemaStore store;

  /** The ids that were loaded once. The cache may have refused or evicted them. */
  private final Set<Integer> loadedIds = new HashSet<>();

  private boolean isClosed;

  SchemaPrefetcher(SchemaEnvironment environment, SchemaStore store) {
    this.environment = environment;
    this.store = store;
    // Most readers of a recovery or a warm-up have ended by then, and cause no request.
    scheduleRound();
  }

  void close() {
    isClosed = true;
  }

  private void scheduleRound() {
    environment.timer().scheduleAction(INTERVAL_NANOS, this::startRound);
  }

  private void startRound() {
    if (!isClosed) {
      store.listPrimaryIds(Callback.of(this::loadSchemas, failure -> scheduleRound()));
    }
  }

  /** A registry numbers its schemas in ascending order, so the newest get the room first. */
  private void loadSchemas(SortedSet<Integer> ids) {
    List<Integer> missingIds =
        ids.stream()
            .filter(
                id ->
                    !loadedIds.contains(id)
                        && !environment.cache().hasSchema(store.uniqueName(), id))
            .sorted(Comparator.reverseOrder())
            .toList();
    loadNextSchema(missingIds.iterator());
  }

  private void loadNextSchema(Iterator<Integer> ids) {
    if (isClosed || !ids.hasNext() || !environment.cache().hasSpareRoom()) {
      scheduleRound();
      return;
    }
    int id = ids.next();
    Callback<WriterSchema> onParsed =
        Callback.of(
            schema -> {
              loadedIds.add(id);
              environment.cache().offerSchema(store.uniqueName(), id, schema);
              loadNextSchema(ids);
            },
            failure -> loadNextSchema(ids));
    store.resolveSchema(
        id,
        (isDamaged, callback) -> callback.handleFailure(store.createDamageException(id)),
        Callback.of(
            stored -> environment.background().submit(stored::parseSchema, onParsed),
            onParsed::handleFailure));
  }
}
