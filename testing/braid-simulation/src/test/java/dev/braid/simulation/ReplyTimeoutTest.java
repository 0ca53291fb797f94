package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.simulation.cluster.WorkerLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyTimeoutTest {
  @ParameterizedTest
  @CsvSource({"8, 100", "80, 150"})
  void probeFollowsAnUnansweredQueryLaterInAClusterWithRounds(
      int workerCount, long expectedMillis) {
    ScriptedJob job = new ScriptedJob(options -> options.workerCount = workerCount);
    job.simulation.getClient().disableRandomReads();
    job.produceKeyEvents(1);
    job.simulation.runFor(SECOND);
    WorkerLoop reader = job.getLoop(ScriptedJob.SOURCE);
    assertThat(job.getMachine(ScriptedJob.SOURCE)).isNotEqualTo(job.getMachine(job.owner));
    job.holdPackets(MessageType.READ_REPLY, List.of(job.owner));
    List<Long> probeNanos = new ArrayList<>();
    job.simulation
        .getNetwork()
        .addSendListener(
            packet -> {
              if (ScriptedJob.containsMessage(
                  packet, header -> header.type() == MessageType.READ_PROBE)) {
                probeNanos.add(job.getNanos());
              }
            });
    long startNanos = job.getNanos();

    job.simulation.getClient().sendRead(reader, List.of(job.key), 0, SECOND, read -> {});
    job.simulation.runFor(300 * MILLISECOND);

    assertThat((probeNanos.get(0) - startNanos) / MILLISECOND)
        .isBetween(expectedMillis, expectedMillis + 10);
  }
}
