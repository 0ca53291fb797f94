package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.connectors.kafka.KafkaSettings;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.job.InputTopic;
import dev.braid.core.plan.SourcePlan;
import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import dev.braid.server.security.SecuritySettings.CertificateFiles;
import dev.braid.server.security.TestSecrets;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The broker has one listener for each case, and the nodes have one settings file for each. */
class SecuredKafkaIT {
  private static final String PASSWORD = "correct-password";
  private static final String WRONG_PASSWORD = "mistaken-password";
  private static final String PLAIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";
  private static final String SCRAM_MODULE =
      "org.apache.kafka.common.security.scram.ScramLoginModule required";
  private static final List<String> LISTENERS =
      List.of("plain", "scram", "mutual", "mistaken", "untrusted");

  @TempDir static Path directory;
  private static final Map<String, String> addressesByListener = new HashMap<>();
  private static TestCluster cluster;
  private static TestClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    List<BrokerAddress> addresses = BrokerAddress.allocateLoopback(1 + LISTENERS.size());
    for (int index = 0; index < LISTENERS.size(); index++) {
      addressesByListener.put(LISTENERS.get(index), addresses.get(1 + index).formatHostAndPort());
    }
    KafkaBroker broker = new KafkaBroker(directory.resolve("kafka"), addresses.subList(0, 1), 0);
    cluster = new TestCluster(directory, new LocalKafka(List.of(broker)));
    broker.start(createBrokerSettings(broker.getAddress()));
    broker.waitUntilReady();
    createScramUser();
    grantDocumentedPermissions();
    Path passwordFile = Files.writeString(directory.resolve("password"), "value=" + PASSWORD);
    cluster.kafkaSettings =
        List.of(
            parseSettings("plain", "k", formatLogin("PLAIN", PLAIN_MODULE, PASSWORD)),
            parseSettings(
                "scram",
                "k",
                formatLogin("SCRAM-SHA-512", SCRAM_MODULE, "${file:" + passwordFile + ":value}")
                    + "config.providers=file\nconfig.providers.file.class="
                    + "org.apache.kafka.common.config.provider.FileConfigProvider"),
            parseSettings(
                "mutual",
                "k",
                "security.protocol=SSL\nssl.keystore.type=PEM\nssl.keystore.location="
                    + writeKeyStore()),
            parseSettings("mistaken", "k", formatLogin("PLAIN", PLAIN_MODULE, WRONG_PASSWORD)),
            parseSettings("untrusted", "x", formatLogin("PLAIN", PLAIN_MODULE, PASSWORD)));
    cluster.startNodes();
    client = new TestClient(cluster.workers.get(0));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"plain, scram", "scram, mutual", "mutual, plain"})
  void jobReadsAndWritesThroughSecuredListeners(String input, String output) throws IOException {
    CountingJob job = new CountingJob(cluster, input);
    TestClient.Reply reply =
        job.submitJob(client, addressesByListener.get(input), addressesByListener.get(output));
    assertThat(reply.status()).as(reply.text()).isEqualTo(201);

    job.checkProgress(List.of(client));
    job.checkProgress(List.of(client));

    waitForResult(input + "-results", "{\"shop\":\"a\",\"n\":2,\"version\":2}");
    assertThat(client.get("/v1/jobs/" + input).text()).doesNotContain(PASSWORD);
    try (Stream<Path> files = Files.walk(directory.resolve("storage/cluster"))) {
      assertThat(files.filter(file -> file.endsWith("state")))
          .singleElement()
          .satisfies(
              state ->
                  assertThat(Files.readString(state, StandardCharsets.ISO_8859_1))
                      .contains(addressesByListener.get(input))
                      .doesNotContain(PASSWORD));
    }
  }

  @ParameterizedTest
  @CsvSource({"mistaken, Invalid username or password", "untrusted, SSL handshake failed"})
  void failedAuthenticationRefusesTheJobWithoutShowingThePassword(String listener, String cause)
      throws IOException {
    String address = addressesByListener.get(listener);
    TestClient.Reply reply = new CountingJob(cluster, listener).submitJob(client, address, address);

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains(cause).doesNotContain(PASSWORD, WRONG_PASSWORD);
  }

  @Test
  void revokedPermissionOfAnOffsetRequestIsReportedAsRefused() throws Exception {
    String name = "plain-revoked";
    String address = addressesByListener.get("plain");
    CountingJob job = new CountingJob(cluster, name);
    createAcls(allowOperations(ResourceType.TOPIC, name + "-results", "Write Create"));
    assertThat(job.submitJob(client, address, address).status()).isEqualTo(201);
    job.checkProgress(List.of(client));

    createAcls(
        List.of(
            new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL),
                new AccessControlEntry(
                    "User:braid", "*", AclOperation.DESCRIBE_CONFIGS, AclPermissionType.DENY))));

    TestCluster.waitUntilAsserted(
        () ->
            assertThat(client.get("/v1/jobs/" + name).text())
                .contains("AUTHORIZATION_FAILED", "kafka_refused")
                .doesNotContain("kafka_unreachable"));
  }

  @Test
  void sinkOfALargeTopicNeedsNoFurtherPermission() throws Exception {
    String name = "plain-large";
    String topic = name + "-results";
    String address = addressesByListener.get("plain");
    CountingJob job = new CountingJob(cluster, name);
    cluster.kafka.createTopic(topic, 32, Map.of("cleanup.policy", "compact"));
    createAcls(allowOperations(ResourceType.TOPIC, topic, "Write"));
    assertThat(job.submitJob(client, address, address).status()).isEqualTo(201);
    List<String> expectedRows = new ArrayList<>();

    for (int count = 1; count <= 4; count++) {
      String row = "{\"shop\":\"a\",\"n\":%1$d,\"version\":%1$d}".formatted(count);
      expectedRows.add(row);
      job.checkProgress(List.of(client));
      assertThat(waitForResult(topic, row)).isEqualTo(expectedRows);
    }
  }

  @Test
  void submissionWithoutDescribeOnTheClusterIsRefused() throws Exception {
    String address = addressesByListener.get("plain");
    CountingJob runningJob = new CountingJob(cluster, "plain-running");
    createAcls(allowOperations(ResourceType.TOPIC, "plain-running-results", "Write Create"));
    assertThat(runningJob.submitJob(client, address, address).status()).isEqualTo(201);
    CountingJob job = new CountingJob(cluster, "plain-denied");
    TopicAdministrator administrator =
        new TopicAdministrator(cluster.kafkaSettings, "file:///store");
    SourcePlan source = new SourcePlan("events", address, "plain-denied", List.of(), false);
    AclBinding denial = createClusterBinding(AclPermissionType.DENY);
    createAcls(List.of(denial));
    try {
      // The broker applies an ACL after the controller has acknowledged it.
      TestCluster.waitUntilAsserted(
          () ->
              assertThatThrownBy(() -> administrator.describeInputTopic(source))
                  .isInstanceOf(TopicException.class));

      TestClient.Reply reply = job.submitJob(client, address, address);

      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.text()).contains("Describe on the Kafka cluster");
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(client.get("/v1/jobs/plain-running").text())
                  .contains("kafka_refused", "complete_through waits for the permission"));
    } finally {
      try (Admin admin =
          Admin.create(Map.of("bootstrap.servers", cluster.kafka.getBootstrapServers()))) {
        admin.deleteAcls(List.of(denial.toFilter())).all().get();
      }
      TestCluster.waitUntilAsserted(
          () ->
              assertThatCode(() -> administrator.describeInputTopic(source))
                  .doesNotThrowAnyException());
    }
  }

  @Test
  void expiringSinkNeedsAlterConfigsOrAnUnlimitedRetention() throws Exception {
    String sql =
        """
        CREATE SOURCE events (shop VARCHAR, event_time TIMESTAMP) WITH (connector = 'kafka',
          bootstrap_servers = '%1$s', topic = 'plain-windows');
        CREATE MATERIALIZED VIEW minutes WITH (retention = '1 hour') AS
          SELECT shop, window_start, window_end, COUNT(*) AS n
          FROM TUMBLE(events, event_time, INTERVAL '1' MINUTE)
          GROUP BY shop, window_start, window_end;
        CREATE SINK results FROM minutes WITH (connector = 'kafka',
          bootstrap_servers = '%1$s', topic = '%2$s');
        """;
    String address = addressesByListener.get("plain");
    cluster.kafka.createTopic("plain-windows", 1);
    cluster.kafka.createTopic("plain-results-unlimited", 1, Map.of("retention.ms", "-1"));

    TestClient.Reply refusal =
        client.post(
            "/v1/jobs",
            Map.of("name", "windows", "sql", sql.formatted(address, "plain-results-finite")));
    TestClient.Reply acceptance =
        client.post(
            "/v1/jobs",
            Map.of("name", "windows", "sql", sql.formatted(address, "plain-results-unlimited")));

    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.text()).contains("Grant AlterConfigs");
    assertThat(acceptance.status()).as(acceptance.text()).isEqualTo(201);
  }

  @Test
  void serverThatNoSettingsListGetsNoConnection() throws IOException {
    CountingJob job = new CountingJob(cluster, "unlisted");
    try (ServerSocket unlisted = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
      String servers = "127.0.0.1:" + unlisted.getLocalPort();
      TestClient.Reply reply = job.submitJob(client, servers, servers);

      unlisted.setSoTimeout(1);
      assertThatThrownBy(unlisted::accept).isInstanceOf(SocketTimeoutException.class);
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.text()).contains("--kafka-config");
    }
  }

  /**
   * A stored job keeps an address that no settings list, and both kinds of client connect to it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void serverThatNoSettingsListGetsNoCredentials(boolean isAdminClient) throws Exception {
    TopicAdministrator administrator =
        new TopicAdministrator(cluster.kafkaSettings, "file:///store");
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try (ServerSocket unlisted = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
      String servers = "127.0.0.1:" + unlisted.getLocalPort();
      SourcePlan source = new SourcePlan("events", servers, "events", List.of(), false);
      Future<?> request =
          isAdminClient
              ? executor.submit(() -> administrator.describeInputTopic(source))
              : executor.submit(
                  () ->
                      administrator.sampleInputTopic(
                          source,
                          new InputTopic(Uuid.ONE_UUID.toString(), List.of(0L)),
                          value -> {}));

      unlisted.setSoTimeout(60_000);
      try (Socket connection = unlisted.accept()) {
        connection.setSoTimeout(60_000);
        // Up to the timeout, the client sends one plaintext request, which names it.
        assertThat(new String(connection.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains(isAdminClient ? "adminclient" : "braid")
            .doesNotContain(PASSWORD, WRONG_PASSWORD);
      }
      if (isAdminClient) {
        assertThatThrownBy(request::get).hasMessageContaining("--kafka-config");
      }
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  void jobTextCannotSetSecurityOptions() {
    String sql =
        """
        CREATE SOURCE events (shop VARCHAR) WITH (connector = 'kafka', topic = 'plain',
          bootstrap_servers = '127.0.0.1:1', 'sasl.jaas.config' = 'password="%s";');
        """;
    TestClient.Reply reply =
        client.post("/v1/jobs", Map.of("name", "options", "sql", sql.formatted(PASSWORD)));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("sasl.jaas.config").doesNotContain(PASSWORD);
  }

  private static Map<String, String> createBrokerSettings(BrokerAddress address) throws Exception {
    StringBuilder listeners =
        new StringBuilder(
            "PLAINTEXT://%s,CONTROLLER://%s:%d"
                .formatted(address.formatHostAndPort(), address.host(), address.controllerPort()));
    StringBuilder protocols = new StringBuilder("PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT");
    Map<String, String> settings = new HashMap<>();
    for (String listener : LISTENERS) {
      listeners.append(",%s://%s".formatted(listener, addressesByListener.get(listener)));
      protocols.append(
          ",%s:%s".formatted(listener, listener.equals("mutual") ? "SSL" : "SASL_SSL"));
      String prefix = "listener.name." + listener;
      settings.put(
          prefix + ".plain.sasl.jaas.config", PLAIN_MODULE + " user_braid=\"" + PASSWORD + "\";");
      settings.put(prefix + ".scram-sha-512.sasl.jaas.config", SCRAM_MODULE + ";");
    }
    settings.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    settings.put("super.users", "User:ANONYMOUS");
    settings.put("ssl.principal.mapping.rules", "RULE:^.*$/braid/");
    settings.put("listeners", listeners.toString());
    settings.put("advertised.listeners", listeners.toString());
    settings.put("listener.security.protocol.map", protocols.toString());
    settings.put("sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-512");
    settings.put("listener.name.mutual.ssl.client.auth", "required");
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.location", writeKeyStore().toString());
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", writeTrustStore("k").toString());
    return settings;
  }

  private static void createScramUser() throws Exception {
    ScramCredentialInfo method = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", cluster.kafka.getBootstrapServers()))) {
      admin
          .alterUserScramCredentials(
              List.of(new UserScramCredentialUpsertion("braid", method, PASSWORD)))
          .all()
          .get();
    }
  }

  /** Grants what docs/kafka.md lists. The test's own clients are anonymous, and may do anything. */
  private static void grantDocumentedPermissions() throws Exception {
    List<AclBinding> bindings = new ArrayList<>();
    for (String topic : LISTENERS) {
      bindings.addAll(allowOperations(ResourceType.TOPIC, topic, "Read Describe Describe_Configs"));
      bindings.addAll(allowOperations(ResourceType.TOPIC, topic + "-results", "Write Create"));
    }
    bindings.addAll(allowOperations(ResourceType.GROUP, "braid-", "Read"));
    bindings.addAll(allowOperations(ResourceType.TRANSACTIONAL_ID, "braid-", "Write Describe"));
    bindings.add(createClusterBinding(AclPermissionType.ALLOW));
    createAcls(bindings);
  }

  private static AclBinding createClusterBinding(AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.CLUSTER, "kafka-cluster", PatternType.LITERAL),
        new AccessControlEntry("User:braid", "*", AclOperation.DESCRIBE, permission));
  }

  private static void createAcls(List<AclBinding> bindings) throws Exception {
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", cluster.kafka.getBootstrapServers()))) {
      admin.createAcls(bindings).all().get();
    }
  }

  private static List<AclBinding> allowOperations(
      ResourceType type, String prefix, String operations) {
    return Stream.of(operations.split(" "))
        .map(
            name ->
                new AclBinding(
                    new ResourcePattern(type, prefix, PatternType.PREFIXED),
                    new AccessControlEntry(
                        "User:braid", "*", AclOperation.fromString(name), AclPermissionType.ALLOW)))
        .toList();
  }

  private static KafkaSettings parseSettings(String listener, String authority, String lines)
      throws Exception {
    return KafkaSettings.parse(
        "bootstrap.servers=%s\nssl.truststore.type=PEM\nssl.truststore.location=%s\n%s"
            .formatted(addressesByListener.get(listener), writeTrustStore(authority), lines),
        listener);
  }

  private static String formatLogin(String mechanism, String module, String password) {
    return """
        security.protocol=SASL_SSL
        sasl.mechanism=%s
        sasl.jaas.config=%s \\
          username="braid" password="%s";
        """
        .formatted(mechanism, module, password);
  }

  private static Path writeKeyStore() throws Exception {
    CertificateFiles files = TestSecrets.writeCertificate("k", directory);
    return Files.writeString(
        files.chain(), Files.readString(files.privateKey()) + Files.readString(files.chain()));
  }

  private static Path writeTrustStore(String authority) throws Exception {
    return Files.writeString(
        Files.createTempFile(directory, "trusted", ".pem"),
        TestSecrets.createAuthority(authority).formatCertificate());
  }

  /** Returns the rows of {@code topic}, once they include {@code expectedRow}. */
  private static List<String> waitForResult(String topic, String expectedRow) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", cluster.kafka.getBootstrapServers(),
            "isolation.level", "read_committed",
            "auto.offset.reset", "earliest");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList());
      List<String> rows = new ArrayList<>();
      TestCluster.waitUntilAsserted(
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> rows.add(record.value()));
            assertThat(rows).contains(expectedRow);
          });
      return rows;
    }
  }
}
