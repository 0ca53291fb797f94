package dev.braid.core.record;

import org.jspecify.annotations.Nullable;

/** Decodes one element of a {@link JsonArray} at a time, by the rules for a record's columns. */
final class ElementDecoder {
  private final RecordDecoder columns;

  /** The JSON of {@link #schema}, or null if the element has none. */
  private byte @Nullable [] schemaJson;

  private ConnectSchema schema = new ConnectSchema();

  ElementDecoder(RecordDecoder columns) {
    this.columns = columns;
  }

  RecordDecoder getColumns() {
    return columns;
  }

  @Nullable String decodeElement(
      byte[] bytes, int start, int end, byte @Nullable [] elementSchema) {
    if (elementSchema != schemaJson) {
      schemaJson = elementSchema;
      schema =
          elementSchema == null
              ? new ConnectSchema()
              : ConnectSchema.parseElementSchema(elementSchema, columns.getElementField());
    }
    return columns.decodeElement(bytes, start, end, schema);
  }

  /** Makes all columns NULL, since the array has no such element. */
  void setAbsent() {
    columns.setAllNull();
  }
}
