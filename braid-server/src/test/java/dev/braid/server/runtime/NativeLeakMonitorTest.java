package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskExecutors.TaskExecutor;
import dev.braid.core.job.TaskId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The tasks' page faults are real. The size of native memory is given. */
@EnabledOnOs(OS.LINUX)
class NativeLeakMonitorTest {
  /** The allocator maps a block of this size anew, so each of its pages faults. */
  private static final int BLOCK_BYTES = 64 << 20;

  private static final TaskAssignment FIRST =
      new TaskAssignment(1, TaskId.ofSource(0), 1, true, false);
  private static final TaskAssignment SECOND =
      new TaskAssignment(1, TaskId.ofSource(1), 1, true, false);

  private final TaskAttribution attribution = new TaskAttribution(Long.MAX_VALUE);
  private final TaskExecutor first = attribution.createExecutor(FIRST);
  private final TaskExecutor second = attribution.createExecutor(SECOND);
  private final List<ByteBuffer> blocks = new ArrayList<>();
  private long nativeBytes = 1;
  private final NativeLeakMonitor monitor =
      new NativeLeakMonitor(attribution, BLOCK_BYTES + 1L, () -> nativeBytes);

  @BeforeEach
  void takeFirstSample() {
    assertThat(monitor.takeSample()).isEmpty();
  }

  @AfterEach
  void closeMonitor() {
    monitor.close();
  }

  @Test
  void taskIsNamedAboveTheThresholdAndOnlyWhileItsMemoryGrows() {
    callFunction(second, this::allocateBlock);
    assertThat(monitor.takeSample()).isEmpty();

    callFunction(first, () -> {});
    callFunction(second, this::allocateBlock);
    callFunction(first, () -> {});

    assertThat(monitor.takeSample()).contains(SECOND);
    assertThat(monitor.takeSample()).isEmpty();
  }

  @Test
  void memoryThatGrowsOutsideAFunctionNamesNoTask() {
    for (int index = 0; index < 2; index++) {
      callFunction(first, () -> {});
      second.execute(this::allocateBlock);

      assertThat(monitor.takeSample()).isEmpty();
    }
  }

  @Test
  void memoryThatIsFreedAgainNamesNoTask() {
    for (int index = 0; index < 2; index++) {
      callFunction(first, this::allocateBlock);
      assertThat(monitor.takeSample()).isEmpty();
      nativeBytes -= BLOCK_BYTES;
      assertThat(monitor.takeSample()).isEmpty();
    }
  }

  private void callFunction(TaskExecutor task, Runnable function) {
    task.execute(
        () -> {
          assertThat(attribution.labelCurrentThread()).isTrue();
          function.run();
        });
  }

  private void allocateBlock() {
    blocks.add(ByteBuffer.allocateDirect(BLOCK_BYTES));
    nativeBytes += BLOCK_BYTES;
  }
}
