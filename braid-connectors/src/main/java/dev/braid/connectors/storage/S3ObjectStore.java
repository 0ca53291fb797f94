package dev.braid.connectors.storage;

import static dev.braid.connectors.storage.S3Clients.hasErrorCode;
import static dev.braid.connectors.storage.S3Clients.hasStatus;
import static dev.braid.connectors.storage.S3ConflictInterceptor.PRECONDITION_FAILED;

import dev.braid.core.warmup.WarmUp;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import dev.braid.state.object.ThrottledException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * An object store below a prefix of an S3 bucket. A tag is the object's ETag.
 *
 * <p>Only the error code {@code NoSuchKey} means that an object is absent. A missing bucket has the
 * same HTTP status, and so may the reply of a misconfigured proxy. Both are outages.
 */
final class S3ObjectStore implements BlockingObjectStore {
  private static final Logger LOG = LoggerFactory.getLogger(S3ObjectStore.class);
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int NOT_IMPLEMENTED = 501;
  private static final String NO_SUCH_KEY = "NoSuchKey";

  /** Directory buckets do not support the parameter {@code start-after}. */
  private static final String DIRECTORY_BUCKET_SUFFIX = "--x-s3";

  private static final String WARM_UP_NAME = "cluster/warm-up";

  private final S3Location location;
  private final S3Client client;
  private final S3Uploader uploader;
  private final SdkHttpClient httpClient;
  private final S3RangeReader rangeReader;
  private final IdentityProvider<? extends AwsCredentialsIdentity> credentials;

  /** Some releases of MinIO ignore {@code If-Match} if the object is absent. */
  private volatile boolean isMinio;

  /** {@code builder} supplies the endpoint, the region and the credentials. */
  S3ObjectStore(S3Location location, S3ClientBuilder builder, S3Clients.Timeouts timeouts) {
    this(location, builder, timeouts, S3Clients.buildHttpClient(timeouts));
  }

  /** Takes ownership of {@code httpClient}. */
  S3ObjectStore(
      S3Location location,
      S3ClientBuilder builder,
      S3Clients.Timeouts timeouts,
      SdkHttpClient httpClient) {
    this.location = location;
    this.httpClient = httpClient;
    rangeReader = new S3RangeReader(httpClient, timeouts.total());
    client = S3Clients.buildClient(builder.httpClient(httpClient), timeouts, rangeReader);
    credentials = client.serviceClientConfiguration().credentialsProvider();
    uploader = new S3Uploader(client, location.bucket());
  }

  /** Takes the endpoint, the region and the credentials from the SDK's standard sources. */
  static BlockingObjectStore openStore(S3Location location) {
    try {
      return new S3ObjectStore(location, S3Client.builder(), S3Clients.Timeouts.DEFAULT);
    } catch (SdkException misconfigured) {
      throw new IllegalArgumentException(
          "the bucket '%s' needs valid AWS settings, such as AWS_REGION: %s"
              .formatted(location.bucket(), misconfigured.getMessage()),
          misconfigured);
    }
  }

  @Override
  public Optional<StoredObject> get(String name) throws IOException {
    return readObject(location.resolveName(name), null);
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) throws IOException {
    // HTTP cannot express an empty range, and a server ignores a range that is malformed.
    String range = "bytes=" + offset + "-" + (offset + Math.max(1, length) - 1);
    String key = location.resolveName(name);
    Optional<byte[]> content = rangeReader.tryReadRange(key, range, credentials);
    if (content.isEmpty()) {
      content = readObject(key, range).map(StoredObject::content);
    }
    return content.map(bytes -> length == 0 ? new byte[0] : bytes);
  }

  @Override
  public String put(String name, byte[] content) throws IOException {
    String key = location.resolveName(name);
    try {
      return uploader.uploadObject(key, content);
    } catch (SdkException failure) {
      throw describeFailure("PUT", key, failure);
    }
  }

  @Override
  public Optional<String> compareAndSwap(String name, @Nullable String expectedTag, byte[] content)
      throws IOException {
    String key = location.resolveName(name);
    if (expectedTag != null && isMinio && readObject(key, "bytes=0-0").isEmpty()) {
      return Optional.empty();
    }
    PutObjectRequest.Builder request = PutObjectRequest.builder().key(key);
    try {
      return Optional.of(
          uploader.uploadWhole(
              expectedTag == null ? request.ifNoneMatch("*") : request.ifMatch(expectedTag),
              content));
    } catch (SdkException failure) {
      if (!hasStatus(failure, PRECONDITION_FAILED) && !hasErrorCode(failure, NO_SUCH_KEY)) {
        throw describeFailure("conditional PUT", key, failure);
      }
      if (!Integer.valueOf(1).equals(failure.numAttempts())) {
        // The write that made the condition false may be an earlier attempt of this one.
        throw describeFailure("conditional PUT, which may have taken effect,", key, failure);
      }
      return Optional.empty();
    }
  }

  @Override
  public List<ObjectSummary> list(String prefix) throws IOException {
    return listObjects(prefix, null);
  }

  @Override
  public List<ObjectSummary> listAfter(String prefix, String startAfter) throws IOException {
    boolean isSupported = !location.bucket().endsWith(DIRECTORY_BUCKET_SUFFIX);
    return ObjectSummary.selectAfter(
        listObjects(prefix, isSupported ? location.resolveName(startAfter) : null), startAfter);
  }

  private List<ObjectSummary> listObjects(String prefix, @Nullable String startAfterKey)
      throws IOException {
    String keyPrefix = location.resolvePrefix(prefix);
    List<ObjectSummary> objects = new ArrayList<>();
    try {
      for (ListObjectsV2Response page :
          client.listObjectsV2Paginator(
              request ->
                  request.bucket(location.bucket()).prefix(keyPrefix).startAfter(startAfterKey))) {
        for (S3Object object : page.contents()) {
          objects.add(new ObjectSummary(location.getName(object.key()), object.size()));
        }
        // The SDK takes a reply that was cut off in its headers for an empty last page.
        if (page.nextContinuationToken() == null && !Boolean.FALSE.equals(page.isTruncated())) {
          throw SdkException.create("the reply does not say that the listing is complete", null);
        }
      }
    } catch (SdkException failure) {
      throw describeFailure("LIST", keyPrefix, failure);
    }
    objects.removeIf(object -> !ObjectNames.isValidName(object.name()));
    // Directory buckets do not sort their listings.
    objects.sort(Comparator.comparing(ObjectSummary::name));
    return objects;
  }

  @Override
  public boolean copy(String source, String target) throws IOException {
    String sourceKey = location.resolveName(source);
    String targetKey = location.resolveName(target);
    try {
      client.copyObject(
          request ->
              request
                  .sourceBucket(location.bucket())
                  .sourceKey(sourceKey)
                  .destinationBucket(location.bucket())
                  .destinationKey(targetKey));
      return true;
    } catch (SdkException failure) {
      if (hasErrorCode(failure, NO_SUCH_KEY)) {
        return false;
      }
      if (hasStatus(failure, NOT_IMPLEMENTED)) {
        return BlockingObjectStore.super.copy(source, target);
      }
      throw describeFailure("COPY", targetKey, failure);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    String key = location.resolveName(name);
    try {
      client.deleteObject(request -> request.bucket(location.bucket()).key(key));
    } catch (SdkException failure) {
      if (!hasErrorCode(failure, NO_SUCH_KEY)) {
        throw describeFailure("DELETE", key, failure);
      }
    }
  }

  /** Loads the SDK's classes and the credentials, and opens a connection. */
  @Override
  public void warmUp() {
    try {
      list(WARM_UP_NAME + "/");
      getRange(WARM_UP_NAME, 0, 1);
      put(WARM_UP_NAME, new byte[0]);
      delete(WARM_UP_NAME);
    } catch (IOException failure) {
      LOG.warn("The object store is unavailable: {}", failure.getMessage());
    }
  }

  @Override
  public Optional<WarmUp> createReadWarmUp() {
    return Optional.of(new S3WarmUp());
  }

  @Override
  public void close() {
    client.close();
    httpClient.close();
  }

  private Optional<StoredObject> readObject(String key, @Nullable String range) throws IOException {
    try {
      return Optional.of(
          client.getObject(
              request -> request.bucket(location.bucket()).key(key).range(range),
              (response, body) -> {
                recordServer(response.sdkHttpResponse());
                return readBody(response, body);
              }));
    } catch (SdkException failure) {
      if (hasErrorCode(failure, NO_SUCH_KEY)) {
        recordServer(((S3Exception) failure).awsErrorDetails().sdkHttpResponse());
        return Optional.empty();
      }
      if (range != null && hasStatus(failure, RANGE_NOT_SATISFIABLE)) {
        // The range starts at or after the object's end.
        return Optional.of(new StoredObject(new byte[0], ""));
      }
      throw describeFailure("GET", key, failure);
    }
  }

  /** A coordinator reads the cluster state before it writes it, so reads suffice for this. */
  private void recordServer(SdkHttpResponse response) {
    isMinio = response.firstMatchingHeader("Server").orElse("").startsWith("MinIO");
  }

  /** Reads into an array of the final size. The SDK's own transformer copies the body twice. */
  private static StoredObject readBody(GetObjectResponse response, InputStream body) {
    try {
      if (response.contentLength() == null) {
        byte[] content = body.readAllBytes();
        if (content.length == 0) {
          throw new EOFException("the reply has neither a Content-Length nor a body");
        }
        return new StoredObject(content, response.eTag());
      }
      byte[] content = new byte[Math.toIntExact(response.contentLength())];
      if (body.readNBytes(content, 0, content.length) < content.length) {
        throw new EOFException("the body is shorter than " + content.length + " bytes");
      }
      return new StoredObject(content, response.eTag());
    } catch (IOException interrupted) {
      throw RetryableException.create("cannot read the body: " + interrupted, interrupted);
    }
  }

  private IOException describeFailure(String operation, String key, SdkException failure) {
    String message =
        "%s of s3://%s/%s failed: %s"
            .formatted(operation, location.bucket(), key, failure.getMessage());
    return S3Clients.isThrottled(failure)
        ? new ThrottledException(message, failure)
        : new IOException(message, failure);
  }
}
