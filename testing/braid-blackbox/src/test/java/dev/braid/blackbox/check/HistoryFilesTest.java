package dev.braid.blackbox.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.HistoryFiles;
import dev.braid.blackbox.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFilesTest {
  private final History history = new HistoryFixture().createHistory();
  @TempDir private Path directory;

  @Test
  void readsWhatWasWritten() throws IOException {
    writeHistory();
    assertThat(HistoryFiles.readHistory(directory, List.of())).isEqualTo(history);
  }

  @Test
  void addsTheFaultsOfAFileWithOptionalFields() throws IOException {
    writeHistory();
    Path faultFile =
        writeFaults("{\"name\": \"power\", \"start_ms\": 5, \"end_ms\": 6, \"workers\": [\"w\"]}");
    assertThat(HistoryFiles.readHistory(directory, List.of(faultFile)).faults())
        .containsExactly(new Fault("power", 5, 6, List.of("w"), List.of(), false));
  }

  @Test
  void refusesAFaultWithoutAnEnd() throws IOException {
    writeHistory();
    Path faultFile = writeFaults("{\"name\": \"power\", \"start_ms\": 5}");
    assertThatThrownBy(() -> HistoryFiles.readHistory(directory, List.of(faultFile)))
        .hasMessageContaining("end_ms=0");
  }

  @Test
  void refusesAHistoryWithoutAnEnding() throws IOException {
    new HistoryWriter(directory).close();
    assertThatThrownBy(() -> HistoryFiles.readHistory(directory, List.of()))
        .hasMessageContaining("incomplete");
  }

  private Path writeFaults(String text) throws IOException {
    return Files.writeString(directory.resolve("external-faults.jsonl"), text);
  }

  private void writeHistory() throws IOException {
    try (HistoryWriter writer = new HistoryWriter(directory)) {
      Stream.<List<? extends Record>>of(
              history.events(),
              history.inputRecords(),
              history.observations(),
              history.taskSamples(),
              history.rejectedCounts(),
              history.paths(),
              List.of(history.ending()))
          .forEach(entries -> entries.forEach(writer::appendEntry));
    }
  }
}
