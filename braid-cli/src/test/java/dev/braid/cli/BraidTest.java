package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.FakeNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BraidTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();
  @AutoClose private final FakeNode node = new FakeNode();

  BraidTest() throws IOException {}

  @Test
  void unavailableKeyFailsGetButTheOtherRowsArePrinted() {
    node.addResponse(
        200,
        "{'results':[{'key':'a','status':'ok','row':{'clicks':7}},{'key':'@b','status':'unavailable'}]}");

    assertThat(executeBraid("get job view a @b --url " + node.getUrl())).isEqualTo(1);

    assertThat(node.listRequests().get(0)).contains("[\"a\",\"@b\"]");
    assertThat(output.toString().lines())
        .containsExactly("KEY  STATUS       CLICKS", "a    ok           7", "@b   unavailable  -");
    assertThat(errors.toString()).contains("1 of 2 keys are unavailable");
  }

  @Test
  void argumentThatTheJvmCouldNotDecodeIsRefused() {
    assertThat(executeBraid("get job view Jos\ufffd --url " + node.getUrl())).isEqualTo(2);
    assertThat(errors.toString()).contains("argument 4 is not valid in the locale's encoding");
    assertThat(node.listRequests()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "view v is grouped by (a, b), but the key's column count is 1 | --json-keys | --last",
        "view v is grouped by (a, window_start), but the key's column count is 1 | --last | top",
        "view v is a ranking; read it with /top | braid top | --json-keys",
        "view v has DISTINCT ON | DISTINCT ON | --json-keys"
      })
  void hintOfGetFitsTheRefusal(String message, String expectedText, String unexpectedText) {
    node.addResponse(400, "{'error':'" + message.replace("'", "\\u0027") + "'}");

    assertThat(executeBraid("get job v a --url " + node.getUrl())).isOne();
    assertThat(errors.toString()).contains(expectedText).doesNotContain(unexpectedText);
  }

  @Test
  void statusNamesAnAwaitedUploadAndHeldTasks() {
    node.addResponse(
        200,
        "{'name':'job','origin':{'kind':'import','state':'copying'},'recoveries':["
            + "{'cause':'task_restart','tasks':['a'],'placed_after_ms':null},"
            + "{'cause':'task_restart','tasks':['b'],'placed_after_ms':5}]}");

    assertThat(executeBraid("status job --url " + node.getUrl())).isZero();
    assertThat(output.toString()).contains("waits for the upload of its import");
    assertThat(output.toString().lines()).contains("Held tasks: a");
  }

  @Test
  void submitNamesAnUnusedParameter() {
    node.addResponse(409, "{'error':'refused'}");

    assertThat(
            executeBraid(
                "submit ../examples/pollenfeed.sql --set kafka=k:1 --set kafak=1 --url "
                    + node.getUrl()))
        .isOne();
    assertThat(errors.toString()).contains("${kafak}").doesNotContain("${kafka}");
  }

  @Test
  void jsonKeysAreSentAsValues() {
    node.addResponse(200, "{'results':[]}");

    assertThat(executeBraid("get job view --json-keys [\"a\",1] null --url " + node.getUrl()))
        .isZero();

    assertThat(node.listRequests().get(0)).contains("[[\"a\",1],null]");
  }

  @Test
  void jsonKeyWithTrailingTextIsRefused() {
    assertThat(executeBraid("get job view --json-keys \"a\",\"b\" --url " + node.getUrl())).isOne();

    assertThat(errors.toString()).contains("is not JSON");
    assertThat(node.listRequests()).isEmpty();
  }

  @Test
  void commandFailsIfItsOutputCannotBeWritten() {
    node.addResponse(200, "{'results':[]}");
    PrintWriter closedOutput = new PrintWriter(output);
    closedOutput.close();
    String[] arguments = ("get job view a --url " + node.getUrl()).split(" ");

    assertThat(Braid.executeBraid(closedOutput, new PrintWriter(errors), arguments)).isOne();

    assertThat(errors.toString()).contains("cannot write to standard output");
  }

  @Test
  void tableShowsASmallDecimalWithoutAnExponent() {
    node.addResponse(200, "{'results':[{'key':'a','status':'ok','row':{'sum':0.00000000}}]}");

    assertThat(executeBraid("get job view a --url " + node.getUrl())).isZero();

    assertThat(output.toString()).contains("0.00000000");
  }

  @Test
  void fileWithTheMostCharactersOfAJobIsRead(@TempDir Path directory) throws IOException {
    String text = "€".repeat(1 << 20);

    String readText =
        TextFiles.readText(Files.writeString(directory.resolve("job.sql"), text), "job file");

    assertThat(readText).isEqualTo(text);
  }

  @Test
  void stateIsDeletedOnlyOnRequest() {
    for (int index = 0; index < 4; index++) {
      node.addResponse(200, "{}");
    }

    executeBraid("cancel job --url " + node.getUrl());
    executeBraid("cancel job --delete-state --url " + node.getUrl());

    assertThat(node.listRequests())
        .containsExactly(
            "GET /v1/jobs/job",
            "DELETE /v1/jobs/job?delete_state=false&force=false",
            "GET /v1/jobs/job",
            "DELETE /v1/jobs/job?delete_state=true&force=false");
  }

  @Test
  void drainFinishesOnANodeThatRejectsThePollParameter() {
    node.addResponse(200, "{'task_count':1}");
    node.addResponse(400, "{'error':'unknown query parameter'}");
    node.addResponse(200, "{'task_count':0}");

    assertThat(executeBraid("drain worker-1 --url " + node.getUrl())).isZero();
    assertThat(node.listRequests()).endsWith("POST /v1/workers/worker-1/drain");
  }

  @ParameterizedTest
  @CsvSource({"unrelated_field, 0, do not report", "has_delivered_rows, 1, may have rows"})
  void cancellationFailsOnlyIfTheNodeReportsUndeliveredRows(
      String falseField, int expectedExitCode, String expectedMessage) {
    node.addResponse(200, "{}");
    node.addResponse(200, "{'has_final_checkpoint':true,'" + falseField + "':false}");

    assertThat(executeBraid("cancel job --url " + node.getUrl())).isEqualTo(expectedExitCode);
    assertThat(errors.toString()).contains(expectedMessage);
  }

  @Test
  void cancellationWithUndeliveredRowsPrintsTheLastProblems() {
    node.addResponse(200, "{'problems':[{'message':'topic results is blocked'}]}");
    node.addResponse(200, "{'has_final_checkpoint':true,'has_delivered_rows':false}");

    assertThat(executeBraid("cancel job --url " + node.getUrl())).isEqualTo(1);
    assertThat(errors.toString()).contains("topic results is blocked");
  }

  @Test
  void restartReportsAFailedSourceWithoutWaitingForItsTimeout() {
    node.addResponse(202, "{'task':'aggregate-totals-0','epoch':1}");
    for (int index = 0; index < 1000; index++) {
      node.addResponse(
          200,
          "{'tasks':[{'id':'source-0','kind':'source','epoch':1,'state':'failed'},"
              + "{'id':'aggregate-totals-0','kind':'aggregate','epoch':2,'state':'catching_up'}]}");
    }

    assertThat(executeBraid("restart job aggregate-totals-0 --timeout 1h --url " + node.getUrl()))
        .isOne();

    assertThat(errors.toString()).contains("these sources have failed: source-0");
  }

  @Test
  void errorOfANodeIsOneEscapedLineOnStandardError() {
    node.addResponse(404, "{'error':'no job \\u001b[2J'}");

    assertThat(executeBraid("tasks job --url " + node.getUrl())).isEqualTo(1);

    assertThat(output.toString()).isEmpty();
    assertThat(errors.toString().lines()).containsExactly("braid: no job \\u001b[2J");
  }

  @ParameterizedTest
  @CsvSource({
    "statsu, 2, Did you mean",
    "cluster up, 2, --dir",
    "restart job task --hold 5, 2, is not a duration",
    "cluster up --dir target/unused --worker-memory 4, 2, is not a size",
    "cluster up --dir target/unused --workers 0, 1, --workers is 0",
    "cluster up --dir target/unused --kafka broker, 1, expected HOST:PORT",
    "cluster up --dir target/unused --storage /path, 1, invalid --storage",
    "submit target/missing.sql --url ftp://host, 1, missing.sql does not exist",
    "status --url ftp://host, 1, must have the form http://HOST:PORT"
  })
  void invalidArgumentsAreRefusedWithTheirCause(String commandLine, int exitCode, String cause) {
    assertThat(executeBraid(commandLine)).isEqualTo(exitCode);

    assertThat(errors.toString()).startsWith("braid: ").contains(cause).doesNotContain("\tat ");
  }

  private int executeBraid(String commandLine) {
    return Braid.executeBraid(
        new PrintWriter(output), new PrintWriter(errors), commandLine.split(" "));
  }
}
