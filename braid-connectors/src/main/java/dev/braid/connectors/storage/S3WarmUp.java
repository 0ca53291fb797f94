package dev.braid.connectors.storage;

import dev.braid.core.warmup.WarmUp;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Has the JIT compile the SDK's code for GET and LIST. A healthy worker sends almost none, so that
 * would otherwise happen during its first restore (journal/restore-cpu.md). The requests are
 * answered in memory, and none leaves the process.
 */
final class S3WarmUp implements WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(S3WarmUp.class);

  /** C1 compiles a method after 200 calls, so this covers both kinds of request. */
  static final int REQUEST_COUNT = 600;

  private static final int REQUESTS_PER_LISTING = 2;

  private static final String OBJECT_NAME = "task/segment";
  private static final byte[] REPLY_BODY =
      """
      <ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>%s</Key>\
      <LastModified>2000-01-01T00:00:00.000Z</LastModified><ETag>"0"</ETag><Size>1</Size>\
      </Contents></ListBucketResult>"""
          .formatted(OBJECT_NAME)
          .getBytes(StandardCharsets.UTF_8);

  private @Nullable S3ObjectStore store;
  private int replyCount;
  private boolean hasFailed;

  /** Returns the number of requests that had the expected reply. */
  int getReplyCount() {
    return replyCount;
  }

  @Override
  public long step(long nowNanos) {
    try {
      if (store == null) {
        store = openStore();
      }
      hasFailed =
          replyCount % REQUESTS_PER_LISTING == 0
              ? store.list("task/").isEmpty()
              : store.getRange(OBJECT_NAME, replyCount, REPLY_BODY.length).isEmpty();
      replyCount += hasFailed ? 0 : 1;
    } catch (IOException | SdkException failure) {
      LOG.info("The warm-up of the S3 client has ended early: {}", failure.getMessage());
      hasFailed = true;
    }
    return nowNanos;
  }

  @Override
  public boolean isFinished() {
    return hasFailed || replyCount == REQUEST_COUNT;
  }

  @Override
  public void close() {
    if (store != null) {
      store.close();
    }
  }

  private static S3ObjectStore openStore() {
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.LEGACY)
            .endpointOverride(URI.create("http://127.0.0.1"))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create("none", "none")));
    return new S3ObjectStore(
        new S3Location("warm-up", ""), builder, S3Clients.Timeouts.DEFAULT, new InMemoryClient());
  }

  private static final class InMemoryClient implements SdkHttpClient {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      return new ExecutableHttpRequest() {
        @Override
        public HttpExecuteResponse call() {
          return HttpExecuteResponse.builder()
              .response(
                  SdkHttpResponse.builder()
                      .statusCode(S3RangeReader.PARTIAL_CONTENT)
                      .putHeader("Content-Length", Integer.toString(REPLY_BODY.length))
                      .putHeader("ETag", "\"0\"")
                      .putHeader("Last-Modified", "Sat, 01 Jan 2000 00:00:00 GMT")
                      .build())
              .responseBody(AbortableInputStream.create(new ByteArrayInputStream(REPLY_BODY)))
              .build();
        }

        @Override
        public void abort() {}
      };
    }

    @Override
    public void close() {}
  }
}
