package dev.braid.benchmarks.reads;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.cli.Json;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Arrays;
import java.util.StringJoiner;

/** One request for sellers' rows, and the check of its reply. */
final class ReadExchange {
  private static final String VIEW_PATH =
      "/v1/jobs/" + PollenfeedJob.NAME + "/views/" + View.SELLERS.getViewName();

  private final AnswerChecker checker;
  private final int[] sellers;
  private final long[] minimumVersions;
  private final long dueNanos;

  ReadExchange(AnswerChecker checker, int[] sellers, long dueNanos) {
    this.checker = checker;
    this.sellers = sellers;
    this.dueNanos = dueNanos;
    minimumVersions = new long[sellers.length];
    Arrays.setAll(minimumVersions, index -> checker.getHighestVersion(sellers[index]));
  }

  long getDueNanos() {
    return dueNanos;
  }

  /** {@code headers} are whole lines. */
  String formatRequest(String headers) {
    if (sellers.length == 1) {
      return "GET " + VIEW_PATH + "/rows/" + formatKey(0) + " HTTP/1.1\r\n" + headers + "\r\n";
    }
    StringJoiner body = new StringJoiner("\",\"", "{\"keys\":[\"", "\"]}");
    for (int index = 0; index < sellers.length; index++) {
      body.add(formatKey(index));
    }
    return "POST %s/batch-get HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(VIEW_PATH, headers, body.length(), body);
  }

  /** Returns whether every key got an answer. */
  boolean checkReply(HttpResponseStatus status, byte[] body) {
    if (sellers.length == 1 && status.equals(HttpResponseStatus.NOT_FOUND)) {
      checker.checkRow(sellers[0], minimumVersions[0], Row.ABSENT);
      return true;
    }
    if (!status.equals(HttpResponseStatus.OK)) {
      return false;
    }
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      if (sellers.length > 1) {
        return checkResults(parser);
      }
      checkRow(parser, 0);
      return true;
    } catch (IOException e) {
      checker.reportMalformedReply(e.toString());
      return false;
    }
  }

  private boolean checkResults(JsonParser parser) throws IOException {
    boolean isComplete = true;
    expectToken(parser, JsonToken.START_OBJECT);
    expectField(parser, "results");
    expectToken(parser, JsonToken.START_ARRAY);
    for (int index = 0; index < sellers.length; index++) {
      expectToken(parser, JsonToken.START_OBJECT);
      expectKey(parser, "key", index);
      expectField(parser, "status");
      switch (String.valueOf(parser.nextTextValue())) {
        case "ok" -> {
          expectField(parser, "row");
          checkRow(parser, index);
        }
        case "absent" -> checker.checkRow(sellers[index], minimumVersions[index], Row.ABSENT);
        default -> isComplete = false;
      }
      expectToken(parser, JsonToken.END_OBJECT);
    }
    expectToken(parser, JsonToken.END_ARRAY);
    return isComplete;
  }

  private void checkRow(JsonParser parser, int index) throws IOException {
    expectToken(parser, JsonToken.START_OBJECT);
    expectKey(parser, "seller_id", index);
    Row row =
        new Row(
            readLong(parser, "clicks"),
            readLong(parser, "carts"),
            readLong(parser, "payments"),
            readLong(parser, "revenue_cents"),
            readLong(parser, "version"));
    expectField(parser, "complete_through");
    parser.nextToken();
    expectToken(parser, JsonToken.END_OBJECT);
    checker.checkRow(sellers[index], minimumVersions[index], row);
  }

  private void expectKey(JsonParser parser, String field, int index) throws IOException {
    expectField(parser, field);
    if (!formatKey(index).equals(parser.nextTextValue())) {
      throw new JsonParseException(parser, "expected the key " + formatKey(index));
    }
  }

  private String formatKey(int index) {
    return View.SELLERS.formatKey(sellers[index]);
  }

  private static long readLong(JsonParser parser, String field) throws IOException {
    expectField(parser, field);
    expectToken(parser, JsonToken.VALUE_NUMBER_INT);
    return parser.getLongValue();
  }

  private static void expectField(JsonParser parser, String field) throws IOException {
    if (!field.equals(parser.nextFieldName())) {
      throw new JsonParseException(parser, "expected the field " + field);
    }
  }

  private static void expectToken(JsonParser parser, JsonToken token) throws IOException {
    if (parser.nextToken() != token) {
      throw new JsonParseException(parser, "expected " + token);
    }
  }
}
