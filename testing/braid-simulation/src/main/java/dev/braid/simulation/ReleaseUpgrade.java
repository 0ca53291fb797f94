package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.job.SwitchProposal;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulatedNetwork;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/** Lets a cluster start with the input rules of the last release, and upgrades it later (R1). */
final class ReleaseUpgrade {
  private static final String STATE_OBJECT = "cluster/state";
  private static final String CURRENT_FIELD = "\"ruleSwitches\":{\"offsets\":{}}";

  private final Simulation simulation;

  /** Must be called before the job is submitted. */
  ReleaseUpgrade(Simulation simulation) {
    this.simulation = simulation;
    simulation.getCluster().setRunsLastRelease(true);
  }

  /** Kills all nodes, and starts those of this release on the same store. */
  void upgradeCluster() {
    simulation.getFaults().crashCluster();
    simulation.getBucket().getService().applyLateRequests();
    simulation.runFor(SECOND);
    removeStoredSwitches();
    simulation.getCluster().setRunsLastRelease(false);
    simulation.getFaults().healCluster();
  }

  /** Holds the proposals that {@code filter} selects, on their way to the coordinators. */
  Interceptor<SimulatedNetwork.Message>.Hold holdProposals(Predicate<SwitchProposal> filter) {
    return simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            message ->
                message.traffic() == SimulatedNetwork.Traffic.CONTROL
                    && MessageCodec.decodeEnvelope(message.content()).message()
                        instanceof ControlMessage.RuleSwitchRequest request
                    && filter.test(request.proposal()));
  }

  /** Delays the proposals, so that the faults of the next seconds meet pending switches. */
  void delayProposals(SeededRandom random) {
    var proposals = holdProposals(proposal -> true);
    simulation
        .getContext()
        .scheduler()
        .schedule(random.chooseInt(0, 3, 5, 8) * SECOND, proposals::releaseItems);
  }

  /** Replaces the field by white space, so that no length in the object changes. */
  private void removeStoredSwitches() {
    byte[] stored = simulation.getBucket().findObject(STATE_OBJECT).orElseThrow().content();
    byte[] content =
        new String(stored, ISO_8859_1)
            .replace("," + CURRENT_FIELD, " ".repeat(1 + CURRENT_FIELD.length()))
            .getBytes(ISO_8859_1);
    int bodyLength = content.length - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, bodyLength);
    ByteWriter object = new ByteWriter();
    object.writeBytes(content, 0, bodyLength);
    object.writeInt((int) checksum.getValue());
    simulation.getBucket().putObject(STATE_OBJECT, object.toByteArray());
  }
}
