package dev.braid.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.DecoderFuzzer;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatisticsCodecTest {
  private static final List<TaskStatistics> TASKS =
      List.of(
          new TaskStatistics(
              3,
              TaskId.ofSource(1, 200),
              7,
              Map.of(
                  TaskMetric.POSITION,
                  Long.MAX_VALUE,
                  TaskMetric.EXPIRY_HORIZON_MILLIS,
                  Long.MIN_VALUE),
              List.of(new TaskStatistics.HotKey(1, new byte[] {4, 5})),
              List.of(new TaskStatistics.RejectedRecord(200, 1L << 40, "not JSON")),
              Map.of(1, 9L),
              List.of(new DeliveryProblem(DeliveryProblem.Cause.SINK_BLOCKED, 6_000, "blocked")),
              List.of(new TaskStatistics.SinkBacklog(2, 40, 1L << 41))),
          new TaskStatistics(4, TaskId.ofSource(0), 1, Map.of(), List.of(), List.of()));

  @Test
  void everyFieldSurvivesEncoding() {
    assertThat(StatisticsCodec.decodeTasks(StatisticsCodec.encodeTasks(TASKS)))
        .usingRecursiveComparison()
        .isEqualTo(TASKS);
  }

  @Test
  void mutatedStatisticsAreDecodedOrRefused() {
    DecoderFuzzer.fuzzDecoder(
        StatisticsCodec.encodeTasks(TASKS).bytes(),
        bytes -> StatisticsCodec.decodeTasks(new EncodedStatistics(bytes)));
  }
}
