package dev.braid.benchmarks.stubs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CpuUsageTest {
  @Test
  void oneSaturatedSecondMarksThePhaseAlthoughItsMeanIsLow() {
    CpuUsage usage = new CpuUsage(new CpuSample(0, Map.of(), 0));
    usage.addSample(new CpuSample(TimeUnit.SECONDS.toNanos(9), Map.of(), 8));
    assertThat(usage.describeMachine()).endsWith("saturated_s=0.0");

    usage.addSample(new CpuSample(TimeUnit.SECONDS.toNanos(10), Map.of(), 8));
    assertThat(usage.describeMachine()).endsWith("cores_busy=20% saturated_s=1.0 SATURATED");
  }
}
