package dev.braid.connectors.registry;

import static dev.braid.testsupport.StubRegistry.quoteSchema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.connectors.kafka.KafkaSettings;
import dev.braid.core.schema.SchemaException;
import dev.braid.core.schema.StoredSchema;
import dev.braid.testsupport.StubRegistry;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryClientTest {
  @AutoClose private final StubRegistry registry = new StubRegistry();
  private final RegistryClient client = new RegistryClient(List.of());

  @Test
  void referencesAreInlinedAlsoIfTwoPathsLeadToOne() throws SchemaException {
    String money = "{\"subject\":\"shop/money v\",\"version\":2}";
    registry.setReply(
        "/subjects/shop%2Fmoney%20v/versions/2", 200, formatEntry("money", "long", ""));
    registry.setReply("/subjects/line/versions/1", 200, formatEntry("line", "money", money));
    registry.setReply(
        "/schemas/ids/7",
        200,
        formatEntry("cart", "line", "{\"subject\":\"line\",\"version\":1}," + money));

    assertThat(client.fetchSchema(registry.getUrl(), 7).text())
        .contains("\"name\":\"cart\"", "\"name\":\"line\"", "\"name\":\"money\"", "\"long\"");
    assertThat(registry.listAuthorizations()).hasSize(3);
  }

  @Test
  void schemaOfAnotherFormatRejectsItsRecords() throws SchemaException {
    registry.setReply(
        "/schemas/ids/7", 200, "{\"schemaType\":\"PROTOBUF\",\"schema\":\"message M {}\"}");

    assertThat(client.fetchSchema(registry.getUrl(), 7))
        .isEqualTo(StoredSchema.ofRejection("has type PROTOBUF in the registry, and not AVRO"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          404 | private | with status 404, so the schema is unknown or the URL is wrong
          401 | private | with status 401, so a --kafka-config file needs valid credentials
          302 | private | with status 302
          200 | <html>private</html> | without a schema
          200 | {"private":1} | without a schema
          200 | {"schema":"\\"missing\\""} | has a schema that cannot be read
          """)
  void otherAnswersAreFailuresThatQuoteNoBody(int status, String body, String message) {
    registry.setSchema(1, "\"long\"");
    registry.setReply("/schemas/ids/7", status, body);

    assertThatThrownBy(() -> client.fetchSchema(registry.getUrl(), 7))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("private");
  }

  @Test
  void oversizedAnswerIsAFailure() {
    registry.setSchema(7, " ".repeat(StoredSchema.MAX_BYTES) + "\"long\"");

    assertThatThrownBy(() -> client.fetchSchema(registry.getUrl(), 7))
        .hasMessageContaining("more than 1048576 bytes");
  }

  @Test
  void credentialsGoOnlyToTheirOwnUrl() throws SchemaException {
    String file =
        "bootstrap.servers=k:1\nbasic.auth.credentials.source=USER_INFO\nbasic.auth.user.info=a:b\n";
    RegistryClient secured =
        KafkaSettings.createRegistryClient(
            List.of(
                KafkaSettings.parse(
                    file + "schema.registry.url=" + registry.getUrl() + "/", "file")));
    registry.setSchema(7, "\"long\"");

    assertThat(secured.fetchSchema(registry.getUrl(), 7).text()).isEqualTo("\"long\"");
    assertThatThrownBy(() -> secured.fetchSchema(registry.getUrl() + "/other", 7))
        .hasMessageContaining("404");
    assertThat(registry.listAuthorizations()).containsExactly("Basic YTpi", "null");
    assertThatThrownBy(() -> KafkaSettings.parse(file, "file"))
        .hasMessageContaining("needs schema.registry.url")
        .hasMessageNotContaining("a:b");
  }

  private static String formatEntry(String name, String fieldType, String references) {
    String schema =
        "{\"type\":\"record\",\"name\":\"%s\",\"fields\":[{\"name\":\"v\",\"type\":\"%s\"}]}"
            .formatted(name, fieldType);
    return "{\"schema\":%s,\"references\":[%s]}".formatted(quoteSchema(schema), references);
  }
}
