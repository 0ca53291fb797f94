package dev.braid.core.schema;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Callback;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The schemas of one job. Each is stored under both {@code jobs/} and {@code backups/}, so that it
 * survives the loss of either. The first conditional write of the backup decides between concurrent
 * candidates, so no writer needs a lease. Every failure may be retried.
 *
 * @param uniqueName the job's {@code JobTopology.uniqueName}
 */
public record SchemaStore(ObjectStore store, String uniqueName) {
  /** One of the two objects of an id. {@code schema} is null if it is missing or damaged. */
  private record Replica(String name, @Nullable String tag, @Nullable StoredSchema schema) {}

  /** Supplies the schema of an id that has no intact object. */
  public interface Origin {
    /** {@code isDamaged} means that the job may have used a schema, which is now unknown. */
    void requestSchema(boolean isDamaged, Callback<StoredSchema> callback);
  }

  /** Yields the schema of {@code id}, once both of its objects are intact. */
  public void resolveSchema(int id, Origin origin, Callback<StoredSchema> callback) {
    readReplica(
        formatPrimaryPrefix(),
        id,
        callback,
        primary ->
            readReplica(
                formatBackupPrefix(),
                id,
                callback,
                backup -> completeReplicas(id, primary, backup, origin, callback)));
  }

  /** Stores {@code schema} unless the id has one already, and yields the one that it has then. */
  public void proposeSchema(int id, StoredSchema schema, Callback<StoredSchema> callback) {
    resolveSchema(id, (isDamaged, reply) -> reply.handleSuccess(schema), callback);
  }

  /** Yields every schema that was resolved before the call. It writes nothing. */
  public void listSchemas(Callback<SortedMap<Integer, StoredSchema>> callback) {
    SortedSet<Integer> ids = new TreeSet<>();
    collectIds(
        formatPrimaryPrefix(),
        ids,
        callback,
        () ->
            collectIds(
                formatBackupPrefix(),
                ids,
                callback,
                () -> readSchemas(ids.iterator(), new TreeMap<>(), callback)));
  }

  /** Yields the ids whose second object, which completes a first use, is stored. */
  void listPrimaryIds(Callback<SortedSet<Integer>> callback) {
    SortedSet<Integer> ids = new TreeSet<>();
    collectIds(formatPrimaryPrefix(), ids, callback, () -> callback.handleSuccess(ids));
  }

  /** Proposes all schemas of {@code original}, and yields their number. */
  public void copySchemas(SchemaStore original, Callback<Integer> callback) {
    original.listSchemas(
        Callback.of(
            schemas -> proposeSchemas(schemas.entrySet().iterator(), schemas.size(), callback),
            callback::handleFailure));
  }

  private void completeReplicas(
      int id, Replica primary, Replica backup, Origin origin, Callback<StoredSchema> callback) {
    if (primary.schema != null && primary.schema.equals(backup.schema)) {
      callback.handleSuccess(primary.schema);
    } else if (primary.schema != null) {
      writeReplica(id, backup, primary.schema, origin, callback);
    } else if (backup.schema != null) {
      writeReplica(id, primary, backup.schema, origin, callback);
    } else {
      origin.requestSchema(
          primary.tag != null || backup.tag != null,
          Callback.of(
              candidate -> writeReplica(id, backup, candidate, origin, callback),
              callback::handleFailure));
    }
  }

  /** Reads both objects again afterwards, since another writer may have won. */
  private void writeReplica(
      int id,
      Replica replica,
      StoredSchema schema,
      Origin origin,
      Callback<StoredSchema> callback) {
    store.compareAndSwap(
        replica.name,
        replica.tag,
        schema.encodeObject(id),
        Callback.of(tag -> resolveSchema(id, origin, callback), callback::handleFailure));
  }

  private void readReplica(String prefix, int id, Callback<?> callback, Consumer<Replica> onRead) {
    String name = prefix + id;
    store.get(
        name,
        Callback.of(
            stored -> onRead.accept(decodeReplica(name, id, stored)), callback::handleFailure));
  }

  private static Replica decodeReplica(String name, int id, Optional<StoredObject> stored) {
    if (stored.isEmpty()) {
      return new Replica(name, null, null);
    }
    try {
      return new Replica(
          name, stored.get().tag(), StoredSchema.decodeObject(id, stored.get().content()));
    } catch (FormatException damaged) {
      return new Replica(name, stored.get().tag(), null);
    }
  }

  private void collectIds(
      String prefix, SortedSet<Integer> ids, Callback<?> callback, Runnable onListed) {
    store.list(
        prefix,
        Callback.of(
            objects -> {
              objects.stream()
                  .map(object -> object.name().substring(prefix.length()))
                  .filter(name -> name.matches("-?[0-9]{1,10}"))
                  .mapToLong(Long::parseLong)
                  .filter(id -> id == (int) id)
                  .forEach(id -> ids.add((int) id));
              onListed.run();
            },
            callback::handleFailure));
  }

  private void readSchemas(
      Iterator<Integer> ids,
      SortedMap<Integer, StoredSchema> schemas,
      Callback<SortedMap<Integer, StoredSchema>> callback) {
    if (!ids.hasNext()) {
      callback.handleSuccess(schemas);
      return;
    }
    int id = ids.next();
    Consumer<Replica> onRead =
        replica -> {
          if (replica.schema == null) {
            callback.handleFailure(createDamageException(id));
          } else {
            schemas.put(id, replica.schema);
            readSchemas(ids, schemas, callback);
          }
        };
    readReplica(
        formatPrimaryPrefix(),
        id,
        callback,
        primary -> {
          if (primary.schema != null) {
            onRead.accept(primary);
          } else {
            readReplica(formatBackupPrefix(), id, callback, onRead);
          }
        });
  }

  private void proposeSchemas(
      Iterator<Map.Entry<Integer, StoredSchema>> schemas, int count, Callback<Integer> callback) {
    if (!schemas.hasNext()) {
      callback.handleSuccess(count);
      return;
    }
    Map.Entry<Integer, StoredSchema> entry = schemas.next();
    proposeSchema(
        entry.getKey(),
        entry.getValue(),
        Callback.of(stored -> proposeSchemas(schemas, count, callback), callback::handleFailure));
  }

  SchemaException createDamageException(int id) {
    return new SchemaException(
        "neither %s%d nor its backup is intact".formatted(formatPrimaryPrefix(), id));
  }

  private String formatPrimaryPrefix() {
    return "jobs/" + uniqueName + "/schemas/";
  }

  private String formatBackupPrefix() {
    return "backups/" + uniqueName + "/schemas/";
  }
}
