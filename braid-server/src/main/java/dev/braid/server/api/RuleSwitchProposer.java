package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.coordinator.CancelledJobSwitches;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.server.runtime.PeriodicThread;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads Kafka's end offsets for the {@link CancelledJobSwitches} after an upgrade. */
public final class RuleSwitchProposer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RuleSwitchProposer.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final CoordinatorAccess access;
  private final TopicAdministrator topics;
  private final PeriodicThread thread;

  public RuleSwitchProposer(
      String nodeId,
      CoordinatorAccess access,
      Supplier<ClusterState> clusterState,
      TopicAdministrator topics) {
    this.access = access;
    this.topics = topics;
    thread = new PeriodicThread(nodeId + "-rule-switches");
    thread.repeatAction(
        INTERVAL, () -> clusterState.get().getJobs().forEach(this::maybeProposeSwitches));
  }

  @Override
  public void close() {
    thread.close();
  }

  private void maybeProposeSwitches(JobState job) {
    if (CancelledJobSwitches.listPendingSources(job).isEmpty()) {
      return;
    }
    try {
      List<SwitchProposal> proposals =
          CancelledJobSwitches.createProposals(
              job, topics.captureTopics(job.getTopology().plan().source(), Map.of()));
      access.loop().execute(() -> proposals.forEach(access.coordinator()::proposeSwitch));
    } catch (TopicException failure) {
      LOG.debug(
          "A later round proposes the rule switches of job {}", job.getTopology().name(), failure);
    }
  }
}
