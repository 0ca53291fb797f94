package dev.braid.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedFaultTest {
  @Test
  void incidentCoversTheWholeFaultAndOnlyItsRecoveries(@TempDir Path directory) throws IOException {
    Path log =
        Files.writeString(
            directory.resolve("faults.jsonl"),
            """
        {"name": "cut", "start_ms": 10000, "end_ms": 15000, "workers": ["a"]}
        """);
    String recoveries =
        """
        [{"started_at": "1970-01-01T00:00:50Z", "tasks": ["unrelated"]},
         {"started_at": "1970-01-01T00:00:25Z", "tasks": ["second"], "running_after_ms": 500},
         {"started_at": "1970-01-01T00:00:14Z", "tasks": ["first"]}]
        """;

    List<Incident> incidents =
        Incident.listIncidents(Json.MAPPER.readTree(recoveries), LoggedFault.readFaults(log));

    assertThat(incidents).hasSize(2);
    Incident cut = incidents.get(0);
    assertThat(cut.tasks).containsExactlyInAnyOrder("first", "second");
    assertThat(cut.runningAfterMillis).isEqualTo(15_500);
    assertThat(List.of(10_000L, 40_000L)).allMatch(cut::includesTime);
    assertThat(cut.includesTime(50_000)).isFalse();
  }
}
