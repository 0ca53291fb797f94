package dev.braid.connectors.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Has the JIT compile the SDK's code for GET and LIST. A healthy worker sends almost none, so that
 * would otherwise happen during its first restore (journal/restore-cpu.md). The requests are
 * answered in memory, and none leaves the process.
 */
final class S3WarmUp implements SdkHttpClient {
  /** After this many, a request takes about an eighth of the CPU time of the first hundred. */
  static final int REQUEST_COUNT = 3_000;

  private static final int REQUESTS_PER_LISTING = 4;

  private static final String OBJECT_NAME = "task/segment";
  private static final byte[] REPLY_BODY =
      """
      <ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>%s</Key>\
      <LastModified>2000-01-01T00:00:00.000Z</LastModified><ETag>"0"</ETag><Size>1</Size>\
      </Contents></ListBucketResult>"""
          .formatted(OBJECT_NAME)
          .getBytes(StandardCharsets.UTF_8);

  private S3WarmUp() {}

  /** Returns the number of requests that had the expected reply. */
  static int runRequests(int requestCount) throws IOException {
    S3Client client =
        S3Clients.configureRequests(S3Client.builder(), S3Clients.Timeouts.DEFAULT)
            .httpClient(new S3WarmUp())
            .defaultsMode(DefaultsMode.LEGACY)
            .endpointOverride(URI.create("http://127.0.0.1"))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create("none", "none")))
            .build();
    int replyCount = 0;
    try (S3ObjectStore store = new S3ObjectStore(new S3Location("warm-up", ""), client)) {
      for (int index = 0; index < requestCount; index++) {
        if (index % REQUESTS_PER_LISTING == 0) {
          replyCount += store.list("task/").size();
        } else if (store.getRange(OBJECT_NAME, index, REPLY_BODY.length).isPresent()) {
          replyCount++;
        }
      }
    }
    return replyCount;
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() {
        return HttpExecuteResponse.builder()
            .response(
                SdkHttpResponse.builder()
                    .statusCode(HttpStatusCode.OK)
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
