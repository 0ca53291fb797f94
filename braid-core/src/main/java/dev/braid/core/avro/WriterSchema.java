package dev.braid.core.avro;

import java.util.List;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** What a schema id means to a job. */
public sealed interface WriterSchema {
  /** The records with the id are values of {@code type}. */
  record Parsed(AvroType type) implements WriterSchema {
    @Override
    public long getMemoryBytes() {
      return type.getMemoryBytes();
    }

    /** Returns whether the records of {@code other} can be decoded with this schema. */
    public boolean hasSameEncoding(WriterSchema other) {
      return other instanceof Parsed parsed && type.hasSameEncoding(parsed.type);
    }

    /** Returns whether {@code [start, end)} is exactly one value of this schema. */
    public boolean isValidValue(byte[] bytes, int start, int end) {
      AvroCursor cursor = new AvroCursor();
      cursor.startRecord(bytes, start, end);
      try {
        cursor.skipValue(type, 1);
        return cursor.getPosition() == end;
      } catch (MalformedAvroException malformed) {
        return false;
      }
    }
  }

  /** The records with the id are rejected for {@code reason}. */
  record Rejected(String reason) implements WriterSchema {
    @Override
    public long getMemoryBytes() {
      return 128L + reason.length();
    }
  }

  /** Estimates the schema's heap. */
  long getMemoryBytes();

  /** Throws {@link IllegalArgumentException} unless {@code json} is a self-contained schema. */
  static Parsed parseSchema(String json) {
    return convertSchema(parseSchemas(List.of(json)));
  }

  static Parsed convertSchema(Schema schema) {
    return new Parsed(AvroType.convertSchema(schema));
  }

  /**
   * Returns the last of {@code schemas} as self-contained JSON. Each may refer to the named types
   * of the earlier ones.
   *
   * @throws IllegalArgumentException if {@link #parseSchema} would not accept the result
   */
  static String inlineReferences(List<String> schemas) {
    Schema schema = parseSchemas(schemas);
    Parsed unused = convertSchema(schema);
    return schemas.size() == 1 ? schemas.get(0) : schema.toString();
  }

  /** Names and defaults do not affect the encoding, and registries accept invalid ones. */
  private static Schema parseSchemas(List<String> schemas) {
    Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION);
    parser.setValidateDefaults(false);
    try {
      List<String> texts = schemas.stream().map(WrappedTypeNames::unwrapNames).toList();
      texts.subList(0, texts.size() - 1).forEach(parser::parse);
      return parser.parse(texts.get(texts.size() - 1));
    } catch (RuntimeException invalid) {
      // The parser throws several unrelated types, among them NullPointerException.
      throw new IllegalArgumentException("%.300s".formatted(invalid.getMessage()), invalid);
    }
  }
}
