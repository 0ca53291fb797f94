package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;

/** The schema registries, as one event loop sees them. */
public interface SchemaRegistry {
  /**
   * Requests what the registry of {@code topic} has for {@code id}. The result can be parsed. Every
   * failure is transient, and the request always completes.
   */
  void requestSchema(RegistryTopic topic, int id, Callback<StoredSchema> callback);
}
