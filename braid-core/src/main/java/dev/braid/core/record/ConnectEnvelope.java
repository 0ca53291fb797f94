package dev.braid.core.record;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Scans a record that may be an envelope of Kafka Connect's JSON converter: an object with exactly
 * the members {@code schema} and {@code payload}. The columns then read the payload, unless the
 * source describes the envelope itself, with a ROW named {@code payload} or {@code schema}.
 */
final class ConnectEnvelope {
  private static final String SCHEMA = "schema";
  private static final String PAYLOAD = "payload";
  private static final int MAX_CACHED_HEADER_BYTES = 64 << 10;

  private final JsonScanner scanner;
  private final FieldIndex topLevelFields;

  /** Tells after an ordinary scan whether the record can be an envelope. */
  private final Field schemaField;

  private final boolean isEnvelopeDeclared;
  private final @Nullable FieldIndex declaredPayloadFields;

  /** The last envelope's bytes before its payload. They affect the speed, never the result. */
  private byte @Nullable [] cachedHeader;

  private ConnectSchema cachedSchema = new ConnectSchema();

  ConnectEnvelope(JsonScanner scanner, FieldIndex topLevelFields) {
    this.scanner = scanner;
    this.topLevelFields = topLevelFields;
    schemaField = topLevelFields.observeField(SCHEMA);
    FieldIndex.Match payload = topLevelFields.findField(PAYLOAD);
    declaredPayloadFields = payload == null ? null : payload.field().members;
    isEnvelopeDeclared = schemaField.members != null || declaredPayloadFields != null;
  }

  /** Returns whether a record with a top-level member of this {@code name} may be an envelope. */
  static boolean mayBeSchemaName(String name) {
    return name.equalsIgnoreCase(SCHEMA);
  }

  /** Like {@link JsonScanner#scanRecord}, and converts the values that have a logical type. */
  @Nullable String scanRecord(byte[] bytes, int recordStart, int start, int end) {
    if (cachedHeader != null && scanAfterHeader(cachedHeader, bytes, start, end)) {
      return null;
    }
    schemaField.markMissing();
    String reason = scanner.scanRecord(bytes, recordStart, start, end);
    if (schemaField.isMissing()) {
      return reason;
    }
    JsonType schemaType = schemaField.getJsonType();
    return reason == null && (schemaType == JsonType.OBJECT || schemaType == JsonType.NULL)
        ? scanIfEnvelope(bytes, start, end)
        : reason;
  }

  /** Returns true if the record is a valid envelope that starts with {@code header}. */
  private boolean scanAfterHeader(byte[] header, byte[] bytes, int start, int end) {
    if (header.length >= end - start) {
      return false;
    }
    int payloadStart = start + header.length;
    if (bytes[payloadStart] != '{'
        || !Arrays.equals(bytes, start, payloadStart, header, 0, header.length)) {
      return false;
    }
    int lastPosition = end - 1;
    while (JsonText.isWhitespace(bytes[lastPosition])) {
      lastPosition--;
    }
    if (bytes[lastPosition] != '}'
        || scanner.scanPayload(bytes, payloadStart, lastPosition) != null) {
      return false;
    }
    cachedSchema.convertValues();
    return true;
  }

  /** Continues the scan of a valid JSON object that has a member named {@code schema}. */
  private @Nullable String scanIfEnvelope(byte[] bytes, int start, int end) {
    int objectStart = start;
    while (bytes[objectStart] != '{') {
      objectStart++;
    }
    JsonCursor members = new JsonCursor(bytes, objectStart, end);
    JsonCursor schema = null;
    int payloadStart = -1;
    int payloadEnd = -1;
    while (members.moveToNext()) {
      String name = members.getName();
      if (name.equals(SCHEMA) && schema == null) {
        schema = members.openValue();
      } else if (name.equals(PAYLOAD) && payloadStart < 0) {
        payloadStart = members.getValueStart();
        payloadEnd = members.getValueEnd();
      } else {
        return null;
      }
    }
    if (schema == null || payloadStart < 0) {
      return null;
    }
    if (isEnvelopeDeclared) {
      ConnectSchema.parseSchema(schema, declaredPayloadFields).convertValues();
      return null;
    }
    if (bytes[payloadStart] != '{') {
      // A source may have a scalar column named payload.
      return topLevelFields.hasPresentField()
          ? null
          : "the payload of the Kafka Connect envelope is not a JSON object";
    }
    boolean isCacheable =
        payloadStart == members.getValueStart() && payloadStart - start <= MAX_CACHED_HEADER_BYTES;
    cachedHeader = isCacheable ? Arrays.copyOfRange(bytes, start, payloadStart) : null;
    cachedSchema = ConnectSchema.parseSchema(schema, topLevelFields);
    String reason = scanner.scanPayload(bytes, payloadStart, payloadEnd);
    cachedSchema.convertValues();
    return reason;
  }
}
