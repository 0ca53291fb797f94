package dev.braid.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.File;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** docs/openapi.yaml. An operation's signature is its method and path, such as {@code GET /}. */
public final class OpenApiDocument {
  private final JsonNode root = new YAMLMapper().readTree(new File("../docs/openapi.yaml"));
  private final Map<String, JsonNode> operations = new TreeMap<>();

  public OpenApiDocument() {
    for (Map.Entry<String, JsonNode> path : root.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        if (method.getValue().has("responses")) {
          operations.put(
              method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(), method.getValue());
        }
      }
    }
  }

  public Set<String> listSignatures() {
    return operations.keySet();
  }

  /** Returns the names of the tokens that may use an operation. A public one has none. */
  public List<String> listTokens(String signature) {
    JsonNode operation = operations.get(signature);
    return (operation.has("security") ? operation : root)
        .get("security")
        .valueStream()
        .flatMap(requirement -> requirement.propertyNames().stream())
        .toList();
  }

  /** Asserts that the operation lists the status and the media type, and a JSON body's schema. */
  public void assertDescribesReply(String signature, int status, String mediaType, String body) {
    JsonNode response = operations.get(signature).path("responses").path(Integer.toString(status));
    if (response.has("$ref")) {
      response = root.at(response.get("$ref").asString().substring(1));
    }
    JsonNode content = response.path("content").get(mediaType);
    assertThat(content).as("%s: %d %s with %s", signature, status, mediaType, body).isNotNull();
    if (content.has("schema")) {
      ObjectNode schema = (ObjectNode) content.get("schema").deepCopy();
      schema.set("components", root.get("components"));
      assertThat(
              SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                  .getSchema(schema)
                  .validate(body, InputFormat.JSON))
          .as("%s: %s", signature, body)
          .isEmpty();
    }
  }
}
