package dev.braid.connectors.registry;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static dev.braid.testsupport.StubRegistry.quoteSchema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.connectors.kafka.KafkaSettings;
import dev.braid.core.schema.RegistryTopic;
import dev.braid.core.schema.SchemaException;
import dev.braid.core.schema.StoredSchema;
import dev.braid.testsupport.StubRegistry;
import java.net.InetAddress;
import java.util.List;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegistryClientTest {
  @AutoClose private final StubRegistry registry = new StubRegistry();
  private final RegistryClient client = new RegistryClient(List.of());
  private final RegistryTopic topic = new RegistryTopic(registry.getUrl(), "carts");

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

    assertThat(client.fetchSchema(topic, 7).text())
        .contains("\"name\":\"cart\"", "\"name\":\"line\"", "\"name\":\"money\"", "\"long\"");
    assertThat(registry.listAuthorizations()).hasSize(3);
  }

  @Test
  void schemaOfAnotherFormatRejectsItsRecords() throws SchemaException {
    registry.setReply(
        "/schemas/ids/7", 200, "{\"schemaType\":\"PROTOBUF\",\"schema\":\"message M {}\"}");

    assertThat(client.fetchSchema(topic, 7))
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

    assertThatThrownBy(() -> client.fetchSchema(topic, 7))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("private");
  }

  @ParameterizedTest
  @CsvSource({"401, true", "403, true", "429, true", "404, false", "503, false"})
  void statusDecidesWhetherAFailureIsADenial(int status, boolean isDenial) {
    registry.setReply("/schemas/ids/7", status, "{}");

    assertThatThrownBy(() -> client.fetchSchema(topic, 7))
        .isInstanceOfSatisfying(
            SchemaException.class, failure -> assertThat(failure.isDenial()).isEqualTo(isDenial));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void oversizedAnswerIsAFailure(int factor) {
    registry.setSchema(7, " ".repeat(factor * StoredSchema.MAX_BYTES) + "\"long\"");

    assertThatThrownBy(() -> client.fetchSchema(topic, 7))
        .hasMessageContaining(factor * StoredSchema.MAX_BYTES + " bytes");
  }

  @Test
  void limitAppliesToTheSchemaWithoutItsEscapes() throws SchemaException {
    String schema = "{\"type\":\"long\",\"tags\":[" + "\"\",".repeat(340_000) + "1]}";
    registry.setSchema(7, schema);

    assertThat(client.fetchSchema(topic, 7).text()).isEqualTo(schema);
  }

  @Test
  void firstReferenceToANameCounts() throws SchemaException {
    String money = "{\"name\":\"money\",\"subject\":\"money\",\"version\":%d}";
    registry.setReply("/subjects/money/versions/1", 200, formatEntry("money", "float", ""));
    registry.setReply("/subjects/money/versions/2", 200, formatEntry("money", "double", ""));
    registry.setReply(
        "/subjects/line/versions/1", 200, formatEntry("line", "money", money.formatted(1)));
    String line = "{\"name\":\"line\",\"subject\":\"line\",\"version\":1}";
    registry.setReply(
        "/schemas/ids/7", 200, formatEntry("cart", "line", money.formatted(2) + "," + line));

    assertThat(client.fetchSchema(topic, 7).text()).contains("double").doesNotContain("float");
  }

  @Test
  void subjectOfTheTopicSelectsTheContext() throws SchemaException {
    registry.setSchema(7, "\"string\"");
    registry.setReply(
        "/schemas/ids/7?subject=carts-value",
        200,
        "{\"subject\":\":.sales:carts-value\","
            + formatEntry("cart", "line", "{\"subject\":\"line\",\"version\":1}").substring(1));
    registry.setReply(
        "/subjects/%3A.sales%3Aline/versions/1", 200, formatEntry("line", "long", ""));
    registry.setReply("/schemas/ids/7?subject=clicks-value", 404, "{}");

    assertThat(client.fetchSchema(topic, 7).text()).contains("cart", "long");
    assertThat(client.fetchSchema(new RegistryTopic(registry.getUrl(), "clicks"), 7).text())
        .isEqualTo("\"string\"");
  }

  @Test
  void nextAddressOfANameIsTried() throws Exception {
    InMemoryDnsResolver resolver = new InMemoryDnsResolver();
    // The stub listens only on the second.
    resolver.add(
        "registry.invalid",
        InetAddress.getByAddress(new byte[] {127, 0, 0, 2}),
        InetAddress.getLoopbackAddress());
    String url = registry.getUrl().replace("127.0.0.1", "registry.invalid");
    registry.setSchema(7, "\"long\"");

    assertThat(
            new RegistryClient(List.of(), resolver).fetchSchema(new RegistryTopic(url, "carts"), 7))
        .isEqualTo(StoredSchema.ofSchema("\"long\""));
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

    assertThat(secured.fetchSchema(topic, 7).text()).isEqualTo("\"long\"");
    assertThatThrownBy(
            () -> secured.fetchSchema(new RegistryTopic(registry.getUrl() + "/other", "carts"), 7))
        .hasMessageContaining("404");
    assertThat(registry.listAuthorizations()).containsExactly("Basic YTpi", "null", "null");
    assertThatThrownBy(() -> KafkaSettings.parse(file, "file"))
        .hasMessageContaining("needs schema.registry.url")
        .hasMessageNotContaining("a:b");
  }

  @Test
  void registryThatNoFileNamesGetsNoRequest() {
    String file =
        "bootstrap.servers=k:1\nbasic.auth.user.info=a:b\nschema.registry.url="
            + registry.getUrl()
            + "/listed";
    RegistryClient secured =
        KafkaSettings.createRegistryClient(List.of(KafkaSettings.parse(file, "file")));
    assertThatThrownBy(() -> secured.fetchSchema(topic, 7)).isInstanceOf(SchemaException.class);

    expectFailure(
        "An admin token can make nodes send GET requests to any address",
        "Expecting empty",
        () -> assertThat(registry.listAuthorizations()).isEmpty());
  }

  private static String formatEntry(String name, String fieldType, String references) {
    String schema =
        "{\"type\":\"record\",\"name\":\"%s\",\"fields\":[{\"name\":\"v\",\"type\":\"%s\"}]}"
            .formatted(name, fieldType);
    return "{\"schema\":%s,\"references\":[%s]}".formatted(quoteSchema(schema), references);
  }
}
