package dev.braid.connectors.storage;

import java.time.Duration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.StringUtils;

/** The timeouts, retries and addressing of the S3 client. */
final class S3Clients {
  /**
   * The time limits of a request.
   *
   * @param idle for an attempt that is connecting or receives no byte
   * @param total for all attempts together
   */
  record Timeouts(Duration idle, Duration total) {
    static final Timeouts DEFAULT = new Timeouts(Duration.ofSeconds(5), Duration.ofSeconds(25));
  }

  static final int MAX_ATTEMPTS = 6;

  /** Exceeds the thread count of {@link ObjectStorePool}, so no request waits for a connection. */
  private static final int MAX_CONNECTIONS = 512;

  private static final Duration ERROR_BASE_DELAY = Duration.ofMillis(25);
  private static final Duration THROTTLING_BASE_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  private S3Clients() {}

  static SdkHttpClient buildHttpClient(Timeouts timeouts) {
    return Apache5HttpClient.builder()
        .maxConnections(MAX_CONNECTIONS)
        .connectionTimeout(timeouts.idle())
        .socketTimeout(timeouts.idle())
        // Waiting for "100 Continue" would add a round trip to every write.
        .expectContinueEnabled(false)
        .build();
  }

  /**
   * Completes {@code builder}, which supplies the endpoint, the region, the credentials and the
   * HTTP client.
   */
  static S3Client buildClient(
      S3ClientBuilder builder, Timeouts timeouts, S3RangeReader rangeReader) {
    return builder
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
        .endpointProvider(createEndpointProvider())
        // S3Uploader sends its own checksums, and every stored format verifies what it reads.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .overrideConfiguration(
            overrides ->
                overrides
                    // Interceptors get a response in reverse order, so no body of a 412 is read.
                    .addExecutionInterceptor(new S3BodyInterceptor())
                    .addExecutionInterceptor(new S3ConflictInterceptor())
                    .addExecutionInterceptor(rangeReader)
                    .addExecutionInterceptor(new S3PacingInterceptor())
                    .apiCallTimeout(timeouts.total())
                    .retryStrategy(createRetryStrategy()))
        .build();
  }

  static boolean hasErrorCode(Throwable failure, String errorCode) {
    return failure instanceof S3Exception reply
        && reply.awsErrorDetails() != null
        && errorCode.equals(reply.awsErrorDetails().errorCode());
  }

  static boolean isThrottlingStatus(int status) {
    return status == HttpStatusCode.SERVICE_UNAVAILABLE || status == HttpStatusCode.THROTTLING;
  }

  /** A proxy that cannot reach the store also answers 503, but without one of S3's error codes. */
  static boolean isThrottled(Throwable failure) {
    return failure instanceof S3Exception reply
        && isThrottlingStatus(reply.statusCode())
        && reply.awsErrorDetails() != null
        && !StringUtils.isEmpty(reply.awsErrorDetails().errorCode());
  }

  static boolean hasStatus(Throwable failure, int status) {
    return failure instanceof S3Exception reply && reply.statusCode() == status;
  }

  /** A custom endpoint seldom has a DNS name for each bucket, so the bucket goes into the path. */
  private static S3EndpointProvider createEndpointProvider() {
    S3EndpointProvider standard = S3EndpointProvider.defaultProvider();
    return parameters ->
        standard.resolveEndpoint(
            parameters.endpoint() == null
                ? parameters
                : parameters.toBuilder().forcePathStyle(true).build());
  }

  /** Each delay is uniformly random up to a limit that doubles with every attempt. */
  private static RetryStrategy createRetryStrategy() {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(MAX_ATTEMPTS)
        .backoffStrategy(BackoffStrategy.exponentialDelay(ERROR_BASE_DELAY, MAX_DELAY))
        .throttlingBackoffStrategy(
            BackoffStrategy.exponentialDelay(THROTTLING_BASE_DELAY, MAX_DELAY))
        // This 409 means that another write overlapped, not that the condition is false.
        .retryOnException(failure -> hasErrorCode(failure, "ConditionalRequestConflict"))
        .build();
  }
}
