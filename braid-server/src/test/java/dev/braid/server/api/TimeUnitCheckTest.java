package dev.braid.server.api;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.record.SampleCheck;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeUnitCheckTest {
  @Test
  void uptimeThatResemblesRecentSecondsIsRefused() throws JobFileException {
    String job =
        """
        CREATE SOURCE s (t TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT MAX(t) FROM s GROUP BY 'all';
        """;
    SampleCheck check = new SampleCheck(JobCompiler.compileJob(job, Map.of()));
    check.addRecord(("{\"t\":" + Duration.ofDays(20).toMillis() + "}").getBytes(UTF_8));
    long nowMillis = Instant.parse("2027-01-06T00:00:00Z").toEpochMilli();

    expectFailure(
        "Milliseconds of early 1970 are read as seconds",
        "refusal",
        () -> assertThat(check.findRefusal(nowMillis)).as("refusal").isPresent());
  }
}
