package dev.braid.connectors.registry;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.schema.RegistryTopic;
import dev.braid.core.schema.SchemaException;
import dev.braid.core.schema.StoredSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hc.client5.http.ClientProtocolException;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.MalformedChunkCodingException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;

/**
 * Fetches schemas by id. The calls block, and may come from several threads. A job chooses the URL,
 * so it follows no redirect, and quotes no response that is not a registry's.
 */
public record RegistryClient(List<RegistryCredentials> credentials, DnsResolver resolver) {
  /** Bounds the connection, each read, and the whole body of each response. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_HEADER_COUNT = 200;
  private static final int MAX_REFERENCE_COUNT = 200;

  /** Bounds a response, in which the schema is escaped, and the sum of a schema's references. */
  private static final int MAX_RESPONSE_BYTES = 4 * StoredSchema.MAX_BYTES;

  private static final Set<String> OTHER_SCHEMA_TYPES = Set.of("JSON", "PROTOBUF");

  /** Jobs that read JSON never load it. */
  private static final class Mapper {
    static final ObjectMapper INSTANCE = new ObjectMapper();
  }

  public RegistryClient(List<RegistryCredentials> credentials) {
    this(credentials, SystemDefaultDnsResolver.INSTANCE);
  }

  /** Returns a schema that can be parsed, or the rejection of an id that has another format. */
  public StoredSchema fetchSchema(RegistryTopic topic, int id) throws SchemaException {
    String url = topic.registryUrl();
    JsonNode entry = fetchEntryById(topic, id);
    String schemaType = entry.path("schemaType").asText();
    if (OTHER_SCHEMA_TYPES.contains(schemaType)) {
      return StoredSchema.ofRejection("has type " + schemaType + " in the registry, and not AVRO");
    }
    List<String> schemas = new ArrayList<>();
    collectSchemas(url, entry, new HashSet<>(), schemas);
    try {
      StoredSchema schema = StoredSchema.ofSchema(WriterSchema.inlineReferences(schemas));
      if (schema.text().getBytes(StandardCharsets.UTF_8).length > StoredSchema.MAX_BYTES) {
        throw new IllegalArgumentException("it exceeds " + StoredSchema.MAX_BYTES + " bytes");
      }
      WriterSchema unused = schema.parseSchema();
      return schema;
    } catch (IllegalArgumentException invalid) {
      throw createFailure(url, "has a schema that cannot be read: " + invalid.getMessage());
    }
  }

  /**
   * The topic's subject selects the registry's context, as it does for Confluent's deserializer. A
   * producer may name its subjects otherwise, and the id is then one of the URL's context.
   */
  private JsonNode fetchEntryById(RegistryTopic topic, int id) throws SchemaException {
    String path = "/schemas/ids/" + id;
    try {
      return fetchEntry(
          topic.registryUrl(), path + "?subject=" + encodeSubject(topic.topic() + "-value"));
    } catch (SchemaException failure) {
      if (!failure.isRefusal()) {
        throw failure;
      }
      return fetchEntry(topic.registryUrl(), path);
    }
  }

  /**
   * Appends the schema of {@code entry}, after those to which it refers. Of several references to
   * one name the first counts, depth first, because producers have encoded with that one.
   *
   * @param visited the paths and the type names of the earlier references
   */
  private void collectSchemas(String url, JsonNode entry, Set<String> visited, List<String> schemas)
      throws SchemaException {
    for (JsonNode reference : entry.path("references")) {
      String subject = qualifySubject(reference.path("subject").asText(), entry);
      // An id stays valid after its subjects are soft-deleted.
      String path =
          "/subjects/%s/versions/%d?deleted=true"
              .formatted(encodeSubject(subject), reference.path("version").asInt());
      if (visited.add("name " + reference.path("name").asText(path)) && visited.add(path)) {
        if (visited.stream().filter(each -> each.startsWith("/")).count() > MAX_REFERENCE_COUNT) {
          throw createFailure(url, "lists more than " + MAX_REFERENCE_COUNT + " references");
        }
        collectSchemas(url, fetchEntry(url, path), visited, schemas);
      }
    }
    schemas.add(entry.path("schema").asText());
    if (schemas.stream().mapToLong(String::length).sum() > MAX_RESPONSE_BYTES) {
      throw createFailure(url, "lists references of more than " + MAX_RESPONSE_BYTES + " bytes");
    }
  }

  /** A subject without a context, such as {@code :.sales:}, is in that of the referring one. */
  private static String qualifySubject(String subject, JsonNode referringEntry) {
    String referrer = referringEntry.path("subject").asText();
    return referrer.startsWith(":.") && !subject.startsWith(":.")
        ? referrer.substring(0, referrer.indexOf(':', 1) + 1) + subject
        : subject;
  }

  private static String encodeSubject(String subject) {
    return URLEncoder.encode(subject, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private JsonNode fetchEntry(String url, String path) throws SchemaException {
    try {
      JsonNode entry = Mapper.INSTANCE.readTree(fetchBody(url, path));
      if (entry.path("schema").isTextual()) {
        return entry;
      }
    } catch (JsonProcessingException notJson) {
      // Its message would quote the response.
    } catch (IOException | IllegalArgumentException failure) {
      throw createFailure(url, "cannot be reached: " + failure);
    }
    throw createFailure(url, "answers GET " + path + " without a schema");
  }

  private byte[] fetchBody(String url, String path) throws IOException, SchemaException {
    HttpGet request = new HttpGet(URI.create(url + path));
    request.setHeader("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    credentials.stream()
        .filter(each -> each.appliesTo(url))
        .findFirst()
        .ifPresent(each -> request.setHeader("Authorization", each.getAuthorization()));
    CloseableHttpClient client = createHttpClient();
    try {
      ClassicHttpResponse response = client.executeOpen(null, request, null);
      int status = response.getCode();
      if (status != HttpURLConnection.HTTP_OK) {
        throw new SchemaException(
            describeFailure(
                url,
                "answers GET %s with status %d%s".formatted(path, status, explainStatus(status))),
            status);
      }
      return readBody(url, response.getEntity().getContent());
    } catch (ClientProtocolException | MalformedChunkCodingException notHttp) {
      // Its message could quote the response.
      throw createFailure(url, "answers GET " + path + " without valid HTTP");
    } finally {
      // Closing the response would first read the rest of its body.
      client.close(CloseMode.IMMEDIATE);
    }
  }

  /** Unlike the JDK's clients, this one tries each address of a host name. */
  private CloseableHttpClient createHttpClient() {
    Timeout timeout = Timeout.of(TIMEOUT);
    Http1Config headerLimits =
        Http1Config.custom()
            .setMaxLineLength(MAX_HEADER_BYTES)
            .setMaxHeaderCount(MAX_HEADER_COUNT)
            .build();
    return HttpClients.custom()
        .useSystemProperties()
        .setConnectionManager(
            PoolingHttpClientConnectionManagerBuilder.create()
                .useSystemProperties()
                .setDnsResolver(resolver)
                .setConnectionFactory(
                    ManagedHttpClientConnectionFactory.builder().http1Config(headerLimits).build())
                .setDefaultTlsConfig(TlsConfig.custom().setHandshakeTimeout(timeout).build())
                .setDefaultConnectionConfig(
                    ConnectionConfig.custom()
                        .setConnectTimeout(timeout)
                        .setSocketTimeout(timeout)
                        .build())
                .build())
        .setDefaultRequestConfig(
            RequestConfig.custom()
                .setProtocolUpgradeEnabled(false)
                .setAuthenticationEnabled(false)
                .build())
        .disableRedirectHandling()
        .disableAutomaticRetries()
        .disableContentCompression()
        .disableCookieManagement()
        .build();
  }

  private static byte[] readBody(String url, InputStream input)
      throws IOException, SchemaException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    byte[] buffer = new byte[8192];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      body.write(buffer, 0, count);
      if (body.size() > MAX_RESPONSE_BYTES) {
        throw createFailure(url, "answers with more than " + MAX_RESPONSE_BYTES + " bytes");
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new SocketTimeoutException("the response takes over " + TIMEOUT.toSeconds() + " s");
      }
    }
    return body.toByteArray();
  }

  private static String explainStatus(int status) {
    return switch (status) {
      case HttpURLConnection.HTTP_NOT_FOUND -> ", so the schema is unknown or the URL is wrong";
      case HttpURLConnection.HTTP_UNAUTHORIZED, HttpURLConnection.HTTP_FORBIDDEN ->
          ", so a --kafka-config file needs valid credentials for this schema.registry.url";
      default -> "";
    };
  }

  private static SchemaException createFailure(String url, String predicate) {
    return new SchemaException(describeFailure(url, predicate));
  }

  private static String describeFailure(String url, String predicate) {
    return "the schema registry " + url + " " + predicate;
  }
}
