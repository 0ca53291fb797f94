package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.fault.PartialFaults;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read times out for a silent owner, but not for the backlog of its own event loop. */
class ReadTimeoutScheduleTest {
  private final ScriptedJob job = new ScriptedJob();

  @BeforeEach
  void publishKey() {
    job.produceKeyEvents(1);
    job.readUntilKeyIsCurrent();
  }

  @Test
  void healthyKeyIsReadableThroughABusyEventLoop() {
    new PartialFaults(job.simulation).starveCluster(5 * MILLISECOND, 20 * SECOND);
    job.runWithLoad(2 * SECOND);

    for (int index = 0; index < 3; index++) {
      assertThat(readStatus()).isEqualTo(ReadResult.Status.OK);
    }
    job.assertConverges();
  }

  @Test
  void readOfASilentOwnerEndsAfterTheReplyTimeout() {
    var hold = job.holdPackets(MessageType.READ_QUERY, List.of(job.owner));
    long startNanos = job.getNanos();

    assertThat(readStatus()).isEqualTo(ReadResult.Status.UNAVAILABLE);

    assertThat(hold.getHeldCount()).isPositive();
    assertThat(job.getNanos() - startNanos).isBetween(100 * MILLISECOND, 110 * MILLISECOND);
    hold.releaseItems();
    job.assertConverges();
  }

  private ReadResult.Status readStatus() {
    return job.readKey(job.getLoop(job.owner)).result().status();
  }
}
