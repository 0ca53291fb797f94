package dev.braid.core.avro;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * Rewrites {@code {"type": "shop.Money"}} as {@code "shop.Money"}. Apache Avro accepted that form
 * up to 1.12.1, so registries and files have it.
 */
final class WrappedTypeNames {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(JsonParser.Feature.ALLOW_COMMENTS);

  private WrappedTypeNames() {}

  /** Returns {@code json} itself if it is malformed, or has no such name. */
  static String unwrapNames(String json) {
    try {
      JsonNode schema = MAPPER.readTree(json);
      JsonNode unwrapped = unwrapSchema(schema.deepCopy());
      return unwrapped.equals(schema) ? json : unwrapped.toString();
    } catch (JsonProcessingException malformed) {
      return json;
    }
  }

  private static JsonNode unwrapSchema(JsonNode schema) {
    if (schema instanceof ArrayNode union) {
      for (int index = 0; index < union.size(); index++) {
        union.set(index, unwrapSchema(union.get(index)));
      }
    } else if (schema.path("type").isTextual()) {
      switch (schema.get("type").asText()) {
        case "record", "error" ->
            schema.path("fields").forEach(field -> unwrapMember(field, "type"));
        case "array" -> unwrapMember(schema, "items");
        case "map" -> unwrapMember(schema, "values");
        case "enum",
            "fixed",
            "null",
            "boolean",
            "int",
            "long",
            "float",
            "double",
            "bytes",
            "string" -> {}
        default -> {
          return schema.get("type");
        }
      }
    }
    return schema;
  }

  private static void unwrapMember(JsonNode parent, String name) {
    if (parent instanceof ObjectNode object && object.has(name)) {
      object.replace(name, unwrapSchema(object.get(name)));
    }
  }
}
