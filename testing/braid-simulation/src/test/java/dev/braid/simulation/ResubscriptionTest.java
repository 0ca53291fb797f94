package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.simulation.runtime.SimulatedNetwork;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Frames that full queues drop must not multiply the frames that a source sends. */
class ResubscriptionTest {
  private final ScriptedJob job = new ScriptedJob();
  private final Set<Long> answeredSubscriptions = new HashSet<>();

  @Test
  void edgeThatKeepsLosingFramesSubscribesLessAndLessOften() {
    job.runWithLoad(SECOND);
    job.faults.disturbNetwork(
        "drop the first frame of each subscription",
        SimulatedNetwork.LinkFault.ofPartition(this::recordFirstFrame),
        3 * SECOND);

    for (int index = 0; index < 300; index++) {
      job.produceColdEvents(0, 5);
      job.simulation.runFor(10 * MILLISECOND);
    }

    assertThat(answeredSubscriptions.size()).isBetween(10, 30);
    job.assertConverges();
  }

  /** Returns whether {@code packet} has the first frame of one of the owner's subscriptions. */
  private boolean recordFirstFrame(SimulatedNetwork.Message packet) {
    int previousCount = answeredSubscriptions.size();
    if (packet.traffic() == SimulatedNetwork.Traffic.DATA) {
      PacketFormat.readMessages(
          packet.content(),
          message -> {
            if (message.header().type() == MessageType.DELTA_FRAME
                && message.header().sender().equals(ScriptedJob.SOURCE)
                && message.target().equals(job.owner)) {
              answeredSubscriptions.add(DeltaFrame.readFrom(message.payload()).subscription());
            }
          });
    }
    return answeredSubscriptions.size() > previousCount;
  }
}
