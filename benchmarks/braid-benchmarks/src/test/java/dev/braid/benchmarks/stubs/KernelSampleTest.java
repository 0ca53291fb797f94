package dev.braid.benchmarks.stubs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class KernelSampleTest {
  @Test
  void sampleHasOnlyTheSocketsOfItsProcess() {
    String line =
        "ESTAB 0  0  127.0.0.1:%d   127.0.0.1:9 users:((\"java\",pid=%d,fd=5)) cubic"
            + " segs_out:30 segs_in:20 data_segs_out:3 data_segs_in:2";

    KernelSample sample =
        KernelSample.readSample(7, List.of(line.formatted(1, 7), line.formatted(2, 77)));

    assertThat(sample.sentBySocket()).isEqualTo(Map.of("127.0.0.1:1 127.0.0.1:9", 30L));
    assertThat(sample.receivedBySocket()).isEqualTo(Map.of("127.0.0.1:1 127.0.0.1:9", 20L));
  }

  @Test
  void ratesIncludeNewThreadsAndOmitEndedOnes() {
    KernelSample first =
        new KernelSample(0, Map.of("1", 10L, "2", 500L), Map.of("a", 4L), Map.of("a", 2L));
    KernelSample last =
        new KernelSample(
            TimeUnit.SECONDS.toNanos(2),
            Map.of("1", 20L, "3", 30L),
            Map.of("a", 10L),
            Map.of("a", 10L));

    assertThat(last.describeRatesSince(first))
        .isEqualTo("wake_ups_per_s=20 tcp_segments_per_s=3/4");
  }
}
