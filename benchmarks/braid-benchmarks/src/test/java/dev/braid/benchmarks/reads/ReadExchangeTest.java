package dev.braid.benchmarks.reads;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.pollenfeed.Violations;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The input is three payments of 100 cents to seller 7, and a read has returned the first two. */
class ReadExchangeTest {
  private final Violations violations = new Violations();
  private final AnswerChecker checker = new AnswerChecker(10, violations);

  @ParameterizedTest
  @CsvSource({
    "s-7, 2, 200, 2, 0",
    "s-7, 3, 300, 3, 0",
    "s-8, 3, 300, 3, 1",
    "s-7, 1, 100, 1, 1",
    "s-7, 2, 300, 3, 1",
    "s-7, 3, 301, 3, 1",
    "s-7, 4, 400, 4, 1"
  })
  void wrongKeyLowerVersionAndImpossibleRowAreViolations(
      String key, int payments, int revenue, int version, int expectedViolationCount) {
    sendReply(HttpResponseStatus.OK, formatRow("s-7", 2, 200, 2));
    sendReply(HttpResponseStatus.OK, formatRow(key, payments, revenue, version));
    checker.compareWithInput(index -> new Event(index, 0, EventType.PAYMENT, 7, 0, 0, 100), 3);

    assertThat(violations.getCount()).isEqualTo(expectedViolationCount);
  }

  @Test
  void absentKeyAfterARowIsAViolationAndAnUnavailableOneIsAFailedRequest() {
    sendReply(HttpResponseStatus.OK, formatRow("s-7", 2, 200, 2));
    assertThat(sendReply(HttpResponseStatus.SERVICE_UNAVAILABLE, "{}")).isFalse();
    assertThat(violations.getCount()).isZero();

    sendReply(HttpResponseStatus.NOT_FOUND, "{}");
    assertThat(violations.getCount()).isOne();
  }

  private boolean sendReply(HttpResponseStatus status, String body) {
    return new ReadExchange(checker, new int[] {7}, 0).checkReply(status, body.getBytes(UTF_8));
  }

  private static String formatRow(String key, int payments, int revenue, int version) {
    return """
        {"seller_id": "%s", "clicks": 0, "carts": 0, "payments": %d, "revenue_cents": %d,
         "version": %d, "complete_through": null}
        """
        .formatted(key, payments, revenue, version);
  }
}
