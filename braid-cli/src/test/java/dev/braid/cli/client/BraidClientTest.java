package dev.braid.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cli.Deadline;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class BraidClientTest {
  @AutoClose private final FakeNode first = new FakeNode();
  @AutoClose private final FakeNode second = new FakeNode();
  private final BraidClient client = new BraidClient(List.of(first.getUrl(), second.getUrl()));

  BraidClientTest() throws IOException {}

  @Test
  void requestFailsOverFromAStoppedNode() {
    first.close();
    second.addResponse(202, "{'epoch':3}");

    assertThat(client.restartTask("job", "source-0", Duration.ofSeconds(2))).isEqualTo(3);
    assertThat(second.listRequests())
        .containsExactly("POST /v1/jobs/job/tasks/source-0/restart?hold_ms=2000");
  }

  @Test
  void requestFailsOverFromANodeThatAcceptsConnectionsButNeverAnswers() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      URI silentUrl = URI.create("http://127.0.0.1:" + silent.getLocalPort());
      second.addResponse(202, "{'epoch':3}");

      assertThat(
              new BraidClient(List.of(silentUrl, second.getUrl()))
                  .restartTask("job", "source-0", Duration.ZERO))
          .isEqualTo(3);
    }
  }

  @Test
  void requestGoesToAReadyNodeFirst() {
    first.failReadinessProbes();
    first.addResponse(200, "{'state':'recovering'}");
    second.addResponse(200, "{'state':'running'}");

    assertThat(client.getJob("job").path("state").asText()).isEqualTo("running");
    assertThat(first.listRequests()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestGoesToAnUnreadyNodeIfNoReadyOneAnswers(boolean isSecondStopped) {
    first.failReadinessProbes();
    first.addResponse(202, "{'epoch':3}");
    if (isSecondStopped) {
      second.close();
    } else {
      second.failReadinessProbes();
    }

    assertThat(client.restartTask("job", "source-0", Duration.ZERO)).isEqualTo(3);
    assertThat(first.listRequests()).hasSize(1);
  }

  @Test
  void readFailsOverAfterATruncatedResponse() {
    first.truncateResponses();
    first.addResponse(200, "{'state':'running'}");
    second.addResponse(200, "{'state':'running'}");

    assertThat(client.getJob("job").path("state").asText()).isEqualTo("running");
  }

  @Test
  void restartWhoseResponseIsTruncatedReportsAnUnknownOutcome() {
    first.truncateResponses();
    first.addResponse(202, "{'epoch':3}");

    assertThatThrownBy(() -> client.restartTask("job", "source-0", Duration.ZERO))
        .hasMessageContaining("may have taken effect");
    assertThat(second.listRequests()).isEmpty();
  }

  @Test
  void unavailableNodesAreRetriedAndTheOneThatAnsweredIsPreferred() {
    first.addResponse(503, "{'error':'starting'}");
    first.addResponse(503, "{'error':'starting'}");
    second.addResponse(503, "{'error':'starting'}");
    second.addResponse(200, "{'jobs':[]}");
    second.addResponse(200, "{'jobs':[]}");

    client.listJobs();
    client.listJobs();

    assertThat(first.listRequests()).hasSize(2);
    assertThat(second.listRequests()).hasSize(3);
  }

  @Test
  void cancellationGoesToNoFurtherNodeAfterItsDeadline() {
    first.addResponse(200, "{}");
    first.addResponse(503, "{'error':'the job is still cancelling'}");
    second.addResponse(200, "{}");
    Deadline deadline = new Deadline(Duration.ZERO);

    assertThatThrownBy(() -> client.cancelJob("job", client.getJob("job"), false, false, deadline))
        .hasMessage("the job is still cancelling");

    assertThat(second.listRequests()).isEmpty();
  }

  @Test
  void restartWhoseResponseIsLostIsNotSentAgain() {
    assertThatThrownBy(() -> client.restartTask("job", "source-0", Duration.ZERO))
        .hasMessageContaining("may have taken effect");

    assertThat(first.listRequests()).hasSize(1);
    assertThat(second.listRequests()).isEmpty();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(
      strings = {"{'error':'no reply from coordinator-0','may_take_effect':true}", "<html>"})
  void deletionWithAnUnknownOutcomeIsNotSentAgain(String unavailableBody) {
    first.addResponse(200, "{'instance':'job-1'}");
    if (unavailableBody != null) {
      first.addResponse(503, unavailableBody);
    }

    assertThatThrownBy(() -> client.cancelJob("job", true))
        .hasMessageContaining("may have taken effect");
    assertThat(first.listRequests()).filteredOn(request -> request.startsWith("DELETE")).hasSize(1);
    assertThat(second.listRequests()).isEmpty();
  }

  @Test
  void cancellationIsRepeatedOnlyForTheSameResumeCount() {
    first.addResponse(200, "{'instance':'job-1','resume_count':2}");
    first.addResponse(503, "{'error':'timeout','may_take_effect':true}");
    second.addResponse(200, "{}");

    client.cancelJob("job", false);

    assertThat(second.listRequests()).singleElement().asString().endsWith("&resume_count=2");
  }

  @Test
  void refusedRepairIsRepeatedOnlyOnTheSameInstance() {
    first.addResponse(200, "{'instance':'job-1'}");
    first.addResponse(503, "{'error':'the coordinator is not ready'}");
    second.addResponse(202, "{}");

    client.repairJob("job", true, false, null);

    assertThat(second.listRequests()).singleElement().asString().endsWith("&instance=job-1");
  }

  @Test
  void errorResponseBecomesAnExceptionWithItsMessage() {
    first.addResponse(404, "{'error':'there is no job x'}");

    assertThatThrownBy(() -> client.getJob("x"))
        .hasMessage("there is no job x")
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getStatusCode()).isEqualTo(404));
  }

  @Test
  void responseOfAnotherServiceIsAnError() {
    first.addResponse(200, "<html>");

    assertThatThrownBy(client::listJobs).hasMessageContaining(first.getUrl().toString());
  }

  @Test
  void keyStaysOnePathSegment() {
    first.addResponse(200, "{'owner':'aggregate-v-0','partials':[],'sink':null}");

    assertThat(client.getPath("job", "v", "a/b c+?ü"))
        .isEqualTo(new KeyPath("aggregate-v-0", List.of(), null));
    assertThat(first.listRequests())
        .containsExactly("GET /v1/jobs/job/views/v/paths/a%2Fb%20c%2B%3F%C3%BC");
  }

  @Test
  void keysBeyondTheBatchLimitGoIntoAnotherRequest() {
    first.addResponse(200, "{'results':[]}");
    first.addResponse(200, "{'results':[]}");

    client.getRows("job", "v", Collections.nCopies(10_001, "k"), Duration.ZERO);

    assertThat(first.listRequests()).hasSize(2).last().asString().contains("\"keys\":[\"k\"]");
  }

  @Test
  void waitEndsWithTheCauseWhenATaskHasFailed() {
    first.addResponse(200, "{'state':'starting'}");
    first.addResponse(
        200, "{'state':'failed','failures':[{'task':'source-0','cause':'offsets deleted'}]}");

    assertThatThrownBy(() -> client.waitUntilRunning("job", Duration.ofMinutes(1)))
        .hasMessageContaining("source-0: offsets deleted");
  }
}
