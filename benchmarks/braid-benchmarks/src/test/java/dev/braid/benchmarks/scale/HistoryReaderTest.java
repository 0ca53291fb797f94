package dev.braid.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.CommandException;
import dev.braid.cli.Json;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.View;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryReaderTest {
  private static final List<URI> WORKERS =
      List.of(URI.create("http://first"), URI.create("http://second"), URI.create("http://third"));

  @Test
  void finalCheckFindsLostEventsAndLostSeededRows()
      throws InterruptedException, ExecutionException {
    ReaderPool readers =
        new ReaderPool(
            WORKERS,
            url ->
                (view, keys, timeout) ->
                    Collections.nCopies(
                        keys.size(), new KeyResult(Json.MAPPER.nullNode(), "absent", null)));
    TrackedEvents events = new TrackedEvents(0, 1, 1);
    PromiseViolations violations = new PromiseViolations();
    try (HistoryReader reader =
        new HistoryReader(
            readers,
            events,
            RowChecker.createCheckers(events, events::countEvents, violations),
            violations,
            new HistoryReader.Settings("s-0", 4, 10, 0, Duration.ZERO))) {
      reader.checkFinalRows(Duration.ZERO);
    }

    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P1, Promise.P5);
  }

  @Test
  void readsRotateOverTheWorkersThatHaveNotFailed() {
    ReaderPool readers =
        new ReaderPool(
            WORKERS,
            url ->
                (view, keys, timeout) -> {
                  if (url.getHost().equals("second")) {
                    throw new CommandException("the worker has no lease");
                  }
                  return List.of();
                });

    assertThat(Stream.generate(() -> readers.readRows(View.SELLERS, List.of()).origin()).limit(6))
        .containsExactly("first", "second", "third", "first", "third", "first");
  }
}
