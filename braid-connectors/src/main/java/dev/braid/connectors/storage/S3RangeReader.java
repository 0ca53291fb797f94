package dev.braid.connectors.storage;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;

/**
 * Sends ranged GETs with only the SDK's signer and HTTP client. A restore sends thousands, and the
 * SDK's other stages take about two thirds of a request's CPU time (journal/new-jvm.md).
 *
 * <p>It copies the address and the region from the last GET that the SDK has completed. It handles
 * only a complete reply, and leaves every failure and every retry to the SDK.
 */
final class S3RangeReader implements ExecutionInterceptor {
  static final int PARTIAL_CONTENT = 206;

  private static final Pattern LENGTH = Pattern.compile("[0-9]{1,9}");

  /** Directory buckets and multi-region access points have other signatures. */
  private static final Pattern SIGNING_REGION =
      Pattern.compile("AWS4-HMAC-SHA256 Credential=\\S*/([^/]+)/s3/aws4_request");

  /** {@code bucketPath} precedes an object's key in the path. */
  private record Target(SdkHttpRequest request, String bucketPath, String region) {}

  private final SdkHttpClient httpClient;
  private final Duration timeout;
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private volatile @Nullable Target target;

  S3RangeReader(SdkHttpClient httpClient, Duration timeout) {
    this.httpClient = httpClient;
    this.timeout = timeout;
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    SdkHttpResponse response = context.httpResponse();
    if (!(context.request() instanceof GetObjectRequest get)
        || !(response.isSuccessful() || response.statusCode() == HttpStatusCode.NOT_FOUND)) {
      return;
    }
    SdkHttpRequest sent = context.httpRequest();
    String path = sent.encodedPath();
    Matcher region = SIGNING_REGION.matcher(sent.firstMatchingHeader("Authorization").orElse(""));
    if (region.lookingAt() && path.endsWith(get.key())) {
      target =
          new Target(
              sent.toBuilder().clearHeaders().build(),
              path.substring(0, path.length() - get.key().length()),
              region.group(1));
    }
  }

  /**
   * Returns the bytes of {@code range}, or nothing if the SDK has to read them. {@code key} must
   * need no percent-encoding.
   */
  Optional<byte[]> tryReadRange(
      String key, String range, IdentityProvider<? extends AwsCredentialsIdentity> credentials) {
    Target current = target;
    if (current == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          sendRequest(signRequest(current, key, range, credentials.resolveIdentity().join())));
    } catch (IOException | SdkException | CompletionException failure) {
      // During an outage or throttling, further reads must not add an attempt each.
      target = null;
      return Optional.empty();
    }
  }

  private SdkHttpRequest signRequest(
      Target current, String key, String range, AwsCredentialsIdentity identity) {
    SdkHttpRequest unsigned =
        current.request().toBuilder()
            .encodedPath(current.bucketPath() + key)
            .putHeader("Range", range)
            .build();
    return signer
        .sign(
            request ->
                request
                    .identity(identity)
                    .request(unsigned)
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, current.region())
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request();
  }

  private byte[] sendRequest(SdkHttpRequest signed) throws IOException {
    long startNanos = System.nanoTime();
    ExecutableHttpRequest request =
        httpClient.prepareRequest(HttpExecuteRequest.builder().request(signed).build());
    try {
      HttpExecuteResponse reply = request.call();
      Optional<String> length =
          reply
              .httpResponse()
              .firstMatchingHeader("Content-Length")
              .filter(LENGTH.asMatchPredicate());
      if (reply.httpResponse().statusCode() != PARTIAL_CONTENT
          || length.isEmpty()
          || reply.responseBody().isEmpty()) {
        throw new IOException(
            "the reply has the status "
                + reply.httpResponse().statusCode()
                + " or no body of a known length");
      }
      return readBody(reply.responseBody().get(), Integer.parseInt(length.get()), startNanos);
    } catch (IOException failure) {
      // Closing the body would read it to its end.
      request.abort();
      throw failure;
    }
  }

  private byte[] readBody(InputStream body, int length, long startNanos) throws IOException {
    byte[] content = new byte[length];
    for (int offset = 0; offset < length; ) {
      int count = body.read(content, offset, length - offset);
      if (count < 0 || System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException(
            "the body has ended or timed out after " + offset + " of " + length + " bytes");
      }
      offset += count;
    }
    body.close();
    return content;
  }
}
