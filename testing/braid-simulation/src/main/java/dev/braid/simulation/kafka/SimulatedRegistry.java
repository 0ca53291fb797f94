package dev.braid.simulation.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.schema.SchemaException;
import dev.braid.core.schema.SchemaRegistry;
import dev.braid.core.schema.StoredSchema;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.storage.SimulatedBucket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A schema registry, and the serializer of its producers. Each id orders the fields differently.
 * Once any job has stored an id, the registry gives it a schema that fits none of its records, so
 * the checkers find every decoding that does not use the stored one.
 */
public final class SimulatedRegistry {
  public static final String URL = "http://registry.invalid";

  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final int SCHEMA_COUNT = 3;
  private static final int RECORDS_PER_SCHEMA = 13;

  private static final StoredSchema UNRELATED_SCHEMA =
      StoredSchema.ofSchema("{\"type\":\"fixed\",\"name\":\"unrelated\",\"size\":10000000}");

  private final Set<String> storedIds = new HashSet<>();
  private List<SourceColumn> columns = List.of();
  private int recordCount;
  private boolean isAvailable = true;
  private boolean isWrong;
  private boolean areIdsReused;

  /** Registers the schemas of a source with {@code newColumns}, whose jobs use {@code bucket}. */
  public void registerSchemas(List<SourceColumn> newColumns, SimulatedBucket bucket) {
    columns = newColumns;
    bucket.addPutListener(
        name -> {
          if (name.contains("/schemas/")) {
            storedIds.add(name.substring(name.lastIndexOf('/') + 1));
          }
        });
  }

  /** Gives each id its own schema again, until a job stores it. */
  public void forgetStoredIds() {
    storedIds.clear();
  }

  public void setAvailable(boolean newIsAvailable) {
    isAvailable = newIsAvailable;
  }

  /** While {@code newIsWrong}, every id gets the schema of the next one. */
  public void setWrong(boolean newIsWrong) {
    isWrong = newIsWrong;
  }

  /** Makes the registry answer with the schema of the next id, and its producers use that. */
  public void reuseIds() {
    isWrong = true;
    areIdsReused = true;
  }

  /** Returns the Avro record with the members of a flat JSON object. */
  public byte[] serializeRecord(byte[] json) {
    JsonNode members = parseObject(json);
    int id = 1 + recordCount++ / RECORDS_PER_SCHEMA % SCHEMA_COUNT;
    ByteWriter record = new ByteWriter();
    record.writeByte(0);
    record.writeInt(Integer.reverseBytes(id));
    for (SourceColumn column : listFields(areIdsReused ? id + 1 : id)) {
      JsonNode value = members.get(column.name());
      record.writeSignedVarLong(value == null ? 0 : 1);
      if (value != null && value.isTextual()) {
        byte[] text = value.asText().getBytes(StandardCharsets.UTF_8);
        record.writeSignedVarLong(text.length);
        record.writeBytes(text, 0, text.length);
      } else if (value != null) {
        record.writeSignedVarLong(value.asLong());
      }
    }
    return record.toByteArray();
  }

  public SchemaRegistry openClient(SimulatedThread thread) {
    return (topic, id, callback) ->
        thread.postAfter(
            LATENCY_NANOS,
            () -> {
              if (isAvailable && id >= 1 && id <= SCHEMA_COUNT) {
                callback.handleSuccess(
                    !isWrong && storedIds.contains(String.valueOf(id))
                        ? UNRELATED_SCHEMA
                        : formatSchema(isWrong ? id + 1 : id));
              } else {
                callback.handleFailure(new SchemaException("the registry has no answer"));
              }
            });
  }

  private StoredSchema formatSchema(int id) {
    String fields =
        listFields(id).stream()
            .map(
                column ->
                    "{\"name\":\"%s\",\"type\":[\"null\",\"%s\"]}"
                        .formatted(
                            column.name(), column.type() == ColumnType.VARCHAR ? "string" : "long"))
            .collect(Collectors.joining(","));
    return StoredSchema.ofSchema(
        "{\"type\":\"record\",\"name\":\"event\",\"fields\":[" + fields + "]}");
  }

  private List<SourceColumn> listFields(int id) {
    List<SourceColumn> fields = new ArrayList<>(columns);
    Collections.rotate(fields, id);
    return fields;
  }

  private static JsonNode parseObject(byte[] json) {
    try {
      return MAPPER.readTree(json);
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
