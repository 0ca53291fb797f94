package dev.braid.connectors.storage;

import static dev.braid.connectors.storage.ScriptedS3Server.CLOSED_CONNECTION;
import static dev.braid.connectors.storage.ScriptedS3Server.NO_REPLY;
import static dev.braid.connectors.storage.ScriptedS3Server.TAG;
import static dev.braid.connectors.storage.ScriptedS3Server.createError;
import static dev.braid.connectors.storage.ScriptedS3Server.createPartialReply;
import static dev.braid.connectors.storage.ScriptedS3Server.createReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpHandler;
import dev.braid.connectors.storage.S3Clients.Timeouts;
import dev.braid.core.health.HealthProber;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The faults that a real server does not produce on demand. */
@Timeout(60)
class S3ObjectStoreTest {
  private static final HttpHandler SUCCESS = createReply(200, "");
  private static final HttpHandler UPLOAD_CREATED =
      createReply(200, "<Result><UploadId>u1</UploadId></Result>");
  private static final byte[] CONTENT = "123456789".getBytes(UTF_8);

  @AutoClose private final ScriptedS3Server server;
  @AutoClose private final BlockingObjectStore store;

  S3ObjectStoreTest() throws IOException {
    server = new ScriptedS3Server();
    store = server.openStore(Timeouts.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"''", "<Result><IsTruncated>true</IsTruncated></Result>"})
  void listingThatDoesNotSayThatItIsCompleteFails(String body) {
    server.addReplies(createReply(200, body));

    assertThatIOException().isThrownBy(() -> store.list("a/")).withMessageContaining("complete");
  }

  @Test
  void directoryMarkerIsNotListed() throws IOException {
    server.addReplies(
        createReply(
            200,
            "<Result><IsTruncated>false</IsTruncated><Contents><Key>root/a/</Key><Size>0</Size></Contents></Result>"));

    assertThat(store.list("a/")).isEmpty();
  }

  @Test
  void replyWithoutALengthAndABodyIsNoEmptyObject() throws IOException {
    server.addReplies(
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.close();
        },
        createReply(200, "123456789"));

    assertThat(store.get("a").orElseThrow().content()).isEqualTo(CONTENT);
  }

  @Test
  void writeHasAPathStyleAddressAndAChecksumAndNeedsOneRoundTrip() throws IOException {
    server.addReplies(SUCCESS);

    assertThat(store.put("a/b", CONTENT)).isEqualTo(TAG);

    ScriptedS3Server.Request request = server.getRequests().get(0);
    assertThat(request.target()).isEqualTo("/bucket/root/a/b");
    // 0xE3069283 is the standard check value of CRC-32C.
    assertThat(request.headers().getFirst("x-amz-checksum-crc32c")).isEqualTo("4waSgw==");
    assertThat(request.headers().containsKey("Expect")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"503, SlowDown", "429, TooManyRequests", "500, InternalError", "502, ''", "504, ''"})
  void transientErrorIsRetriedWithTheWholeBody(int status, String code) throws IOException {
    server.addReplies(createError(status, code), createError(status, code), SUCCESS);

    assertThat(store.put("a", CONTENT)).isEqualTo(TAG);

    assertThat(server.getRequests())
        .hasSize(3)
        .allMatch(request -> request.bodyBytes() == CONTENT.length);
  }

  @ParameterizedTest
  @CsvSource({
    "503, <Error><Code>SlowDown</Code></Error>, true",
    "429, <Error><Code>TooManyRequests</Code></Error>, true",
    "503, <html>no upstream server</html>, false",
    "403, <Error><Code>AccessDenied</Code></Error>, false"
  })
  void probeTakesThrottlingAsAnAnswer(int status, String body, boolean isAnswer) throws Exception {
    server.addReplies(createReply(status, body));
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    AtomicBoolean hasAnswer = new AtomicBoolean();

    try (ObjectStorePool pool =
        new ObjectStorePool(store, Duration.ofSeconds(30), Thread::new, (name, isSuccess) -> {})) {
      HealthProber.probeStore(pool.bindToLoop(callbacks::add), () -> hasAnswer.set(true));
      callbacks.take().run();
    }

    assertThat(hasAnswer.get()).isEqualTo(isAnswer);
  }

  @Test
  void throttledWritesDelayLaterWritesButNotThoseOfTheClusterState() throws IOException {
    for (int count = 0; count < 2 * S3Clients.MAX_ATTEMPTS; count++) {
      server.addReplies(createError(503, "SlowDown"));
    }
    server.addReplies(SUCCESS);
    assertThatIOException().isThrownBy(() -> store.put("a", CONTENT));
    assertThatIOException().isThrownBy(() -> store.put("a", CONTENT));

    // As paced writes, these would end the pacing.
    for (int count = 0; count < 50; count++) {
      store.compareAndSwap("cluster/state", TAG, CONTENT);
    }
    long startNanos = System.nanoTime();
    store.put("a", CONTENT);
    store.put("b", CONTENT);

    assertThat(System.nanoTime() - startNanos).isGreaterThan(WritePacer.MAX_INTERVAL_NANOS / 2);
  }

  @Test
  void invalidNameIsRefusedWithoutARequest() {
    assertThatIllegalArgumentException().isThrownBy(() -> store.put("../a", CONTENT));
    assertThatIllegalArgumentException().isThrownBy(() -> store.list("a"));
    assertThat(server.getRequests()).isEmpty();
  }

  @Test
  void laterRangeBypassesTheSdkWithTheSameAddress() throws IOException {
    server.addReplies(createReply(206, "123456789"));
    store.getRange("a", 0, 9);

    assertThat(store.getRange("b/c", 4, 9)).contains(CONTENT);

    ScriptedS3Server.Request request = server.getRequests().get(1);
    assertThat(request.target()).isEqualTo("/bucket/root/b/c");
    assertThat(request.headers().getFirst("Range")).isEqualTo("bytes=4-12");
    assertThat(request.headers().containsKey("amz-sdk-invocation-id")).isFalse();
  }

  @Test
  void sdkRepeatsABypassingRangeWhoseBodyIsTruncated() throws IOException {
    server.addReplies(
        SUCCESS, createPartialReply(CLOSED_CONNECTION), createReply(206, "123456789"));
    store.get("a");

    assertThat(store.getRange("a", 0, 9)).contains(CONTENT);
  }

  @Test
  void onlyTheFirstRefusedRangeHasAnAdditionalAttempt() throws IOException {
    server.addReplies(SUCCESS, createError(403, "AccessDenied"));
    store.get("a");

    for (int index = 0; index < 3; index++) {
      assertThatIOException()
          .isThrownBy(() -> store.getRange("a", 0, 9))
          .withMessageContaining("AccessDenied");
    }

    assertThat(server.getRequests()).hasSize(5);
  }

  @Test
  void retriesAreBounded() {
    server.addReplies(createError(500, "InternalError"));

    assertThatIOException()
        .isThrownBy(() -> store.get("a"))
        .withMessageContainingAll("GET of s3://bucket/root/a", "InternalError");

    assertThat(server.getRequests()).hasSize(S3Clients.MAX_ATTEMPTS);
  }

  @Test
  void closedConnectionAndTruncatedBodyAreRetried() throws IOException {
    server.addReplies(
        CLOSED_CONNECTION, createPartialReply(CLOSED_CONNECTION), createReply(200, "123456789"));

    assertThat(store.get("a").orElseThrow().content()).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 500})
  void listingWhoseReplyEndsAfterItsHeadersIsRetried(int status) throws IOException {
    server.addReplies(
        exchange -> {
          exchange.sendResponseHeaders(status, 2);
          exchange.getResponseBody().flush();
          exchange.close();
        },
        createReply(200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"));

    assertThat(store.list("a/")).isEmpty();
    assertThat(server.getRequests()).hasSize(2);
  }

  @Test
  void stalledReplyAndStalledBodyAreRetried() throws IOException {
    server.addReplies(NO_REPLY, createPartialReply(NO_REPLY), createReply(206, "123456789"));
    try (BlockingObjectStore client =
        server.openStore(new Timeouts(Duration.ofMillis(500), Duration.ofHours(1)))) {
      assertThat(client.getRange("a", 0, 9)).contains(CONTENT);
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void stalledRequestEndsAtTheTotalTimeout(boolean stallsInBody) {
    server.addReplies(stallsInBody ? createPartialReply(NO_REPLY) : NO_REPLY);
    try (BlockingObjectStore client =
        server.openStore(new Timeouts(Duration.ofHours(1), Duration.ofSeconds(1)))) {
      assertThatIOException().isThrownBy(() -> client.get("a")).withMessageContaining("timeout");
    }
    assertThat(Thread.interrupted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"404, NoSuchBucket", "403, AccessDenied", "404, ''", "301, PermanentRedirect"})
  void refusalIsAnOutageAndNeverAnAbsentObject(int status, String code) {
    server.addReplies(createError(status, code));
    List<ThrowingCallable> requests =
        List.of(
            () -> store.get("a"),
            () -> store.getRange("a", 0, 1),
            () -> store.put("a", CONTENT),
            () -> store.compareAndSwap("a", TAG, CONTENT),
            () -> store.list("a/"),
            () -> store.delete("a"));

    for (ThrowingCallable request : requests) {
      assertThatIOException()
          .isThrownBy(request)
          .withMessageContainingAll("s3://bucket/root/a", code, "" + status);
    }
  }

  @ParameterizedTest
  @CsvSource({"412, PreconditionFailed", "404, NoSuchKey"})
  void falseConditionAtTheFirstAttemptIsAConflict(int status, String code) throws IOException {
    server.addReplies(createError(status, code));

    assertThat(store.compareAndSwap("a", TAG, CONTENT)).isEmpty();
  }

  @Test
  void falseConditionAfterALostReplyIsNotAConflict() {
    server.addReplies(CLOSED_CONNECTION, createError(412, "PreconditionFailed"));

    assertThatIOException()
        .isThrownBy(() -> store.compareAndSwap("a", null, CONTENT))
        .withMessageContaining("may have taken effect");
  }

  @Test
  void overlappingConditionalWriteIsRetriedWithItsCondition() throws IOException {
    server.addReplies(createError(409, "ConditionalRequestConflict"), SUCCESS);

    assertThat(store.compareAndSwap("a", "\"old\"", CONTENT)).contains(TAG);

    assertThat(server.getRequests())
        .map(request -> request.headers().getFirst("If-Match"))
        .containsExactly("\"old\"", "\"old\"");
  }

  @Test
  void failedPageFailsTheWholeListing() {
    server.addReplies(
        createReply(
            200,
            """
            <Result><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>
            <Contents><Key>root/a/b</Key><Size>1</Size></Contents></Result>
            """),
        createError(403, "AccessDenied"));

    assertThatIOException().isThrownBy(() -> store.list("a/"));
    assertThat(server.getRequests().get(1).target()).contains("continuation-token=t");
  }

  @Test
  void failedPartAbortsTheMultipartUpload() {
    server.addReplies(
        UPLOAD_CREATED, SUCCESS, createError(403, "AccessDenied"), createReply(204, ""));

    assertThatIOException().isThrownBy(() -> store.put("a", new byte[S3Uploader.PART_BYTES + 1]));

    assertThat(server.getRequests())
        .map(request -> request.method() + " " + request.bodyBytes())
        .containsExactly("POST 0", "PUT " + S3Uploader.PART_BYTES, "PUT 1", "DELETE 0");
    assertThat(server.getRequests().get(3).target()).endsWith("uploadId=u1");
  }

  @Test
  void errorInTheBodyOfACompletionWithStatus200IsAFailure() {
    server.addReplies(
        UPLOAD_CREATED, SUCCESS, SUCCESS, createError(200, "InvalidPart"), createReply(204, ""));

    assertThatIOException()
        .isThrownBy(() -> store.put("a", new byte[S3Uploader.PART_BYTES + 1]))
        .withMessageContaining("InvalidPart");
    assertThat(server.getRequests()).last().matches(request -> request.method().equals("DELETE"));
  }
}
