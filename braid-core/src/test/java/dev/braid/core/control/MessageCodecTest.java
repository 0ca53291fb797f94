package dev.braid.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.DecoderFuzzer;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.health.WorkerThread;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.LeaseStatus;
import dev.braid.core.lease.SendTime;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import dev.braid.core.placement.ClusterHeader;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.CrashRecord;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.core.placement.WorkerSession;
import dev.braid.core.task.FinalCheckpoint;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
  static List<ControlMessage> listMessages() {
    NodeInfo node = new NodeInfo("wörker", "host:1", "rack", "http://host:2");
    WorkerRegistration registration = new WorkerRegistration(node, 8, 900, -5, true);
    TaskId task = new TaskId(TaskKind.AGGREGATE, 1, 19_000);
    JobTopology topology = SampleTopologies.createTopology(Parallelism.ofAggregateCount(8), 4, 2);
    StateChange change =
        new StateChange(
            4,
            5,
            new ClusterHeader(-3, 3, 9, 2, 7),
            List.of(
                new CoordinatorRecord(
                    node,
                    new ProcessIdentity("token", "directory"),
                    2,
                    CoordinatorRecord.Admission.PENDING,
                    true)),
            List.of(new WorkerSession(9, registration, true, WorkerSession.Mode.DRAINING)),
            List.of(6),
            List.of(JobDefinition.of(topology, JobDefinition.Phase.CANCELLED)),
            List.of(2),
            List.of(
                new TaskPlacement(
                    1,
                    task,
                    3,
                    8,
                    7,
                    List.of(5, 9),
                    null,
                    new CrashRecord(2, 1, 1_800_000_000_000L, "cause"),
                    new CheckpointRecord(true, -60_000, 1L << 50)),
                new TaskPlacement(
                    2,
                    task,
                    3,
                    8,
                    7,
                    List.of(),
                    new Successor(9, 4, Successor.Phase.HANDOVER),
                    null,
                    CheckpointRecord.NONE)));
    ControlMessage.Heartbeat heartbeat =
        new ControlMessage.Heartbeat(
            9,
            new SendTime(1, -2),
            3,
            1L << 40,
            new WorkerHealth(
                WorkerHealth.Admission.QUARANTINED,
                WorkerThread.createMap(thread -> thread.name().hashCode() >>> 16),
                5,
                true,
                6,
                7,
                List.of(new WorkerHealth.SilentPeer(8, 900, true, false)),
                true,
                List.of(
                    new WorkerHealth.SilentService(ExternalService.OBJECT_STORE, 0),
                    new WorkerHealth.SilentService(
                        new ExternalService(ExternalService.Kind.KAFKA, "k:9092"), 2000)),
                List.of(-7, 8)),
            new LeaseStatus(true, List.of(0, 3, 1)));
    ControlMessage.PeerStatus status =
        new ControlMessage.PeerStatus(
            1,
            2,
            3,
            4,
            true,
            false,
            10,
            List.of(new ControlMessage.UnheardSession(8, 9)),
            List.of(5),
            List.of(6, 7),
            List.of(2),
            List.of(-1L, 1L << 60, 0L));
    return List.of(
        heartbeat,
        new ControlMessage.Grant(
            new ControlMessage.Heartbeat(
                9, heartbeat.sendTime(), 3, 4, WorkerHealth.NORMAL, LeaseStatus.UNKNOWN),
            2,
            1_799_238_000_123L,
            List.of(0, 4, 1),
            5,
            6,
            new RestoreShare(7, Long.MAX_VALUE)),
        new ControlMessage.JoinRequest(registration),
        new ControlMessage.SessionEnded(9, -5),
        new ControlMessage.EarlySuccessor(9, 1L << 40, 3, 7),
        new ControlMessage.VersionNotice(5),
        new ControlMessage.SentPositionReport(
            List.of(
                new SentPosition(
                    1L << 40, new SourceChecksum(3, new BatchChecksum(1L << 50, 7, -9))))),
        new ControlMessage.SentPositionRequest(1L << 40, 4),
        new ControlMessage.SentPositionReply(4, new SentPosition(1L << 40, null)),
        new ControlMessage.ExitRequest(9),
        new ControlMessage.LoadReport(
            9,
            new LoadMeasurement(
                4000,
                8,
                0.5,
                0.01,
                1.25,
                0.125,
                List.of(new TaskLoad(1L << 32, 3, 0.25, 0.75, 1L << 33)))),
        new ControlMessage.StatisticsReport(9, new EncodedStatistics(new byte[] {1, 2, 3})),
        new ControlMessage.StateRequest(4),
        new ControlMessage.StateUpdate(List.of(change)),
        new ControlMessage.TaskReports(
            9,
            1,
            3,
            List.of(
                new TaskReport(1, task, 3, TaskState.FAILED, 77, "cause"),
                new TaskReport(
                    1,
                    task,
                    4,
                    TaskState.RUNNING,
                    0,
                    null,
                    Diagnosis.EXTERNAL,
                    new StopProgress(
                        StopProgress.CANCELLATION, FinalCheckpoint.DELIVERED, -7, 3, 5),
                    2,
                    true,
                    /* preparedOwnerCount= */ 32,
                    new CheckpointRecord(true, 1L << 41, 7),
                    List.of(new ResultLoss(1, 7, -5, 1L << 41))))),
        new ControlMessage.PartitionCount(1, 2, 12),
        new ControlMessage.RuleSwitchRequest(new SwitchProposal(1, task, 3, 1L << 50)),
        new ControlMessage.PreloadedTasks(9, List.of(1L << 40, 3L)),
        new ControlMessage.CrashReport(9, 1, task, 3, "cause"),
        new ControlMessage.StoredChange(change, "tag"),
        new ControlMessage.StateCopyRequest(-3),
        new ControlMessage.WriteNotice(),
        new ControlMessage.StateCopy(-3, change),
        status,
        new ControlMessage.RelayedStatus("origin:1", "target:1", status, true),
        new ControlMessage.RelayedReports(
            List.of(
                new ControlMessage.TaskReports(
                    9, 1, 3, List.of(new TaskReport(1, task, 3, TaskState.HELD, 77, "cause"))))));
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void messageSurvivesEncodingAndEveryTruncationIsRefused(ControlMessage message) {
    Envelope envelope = new Envelope(42, "sender:1", message);
    byte[] bytes = MessageCodec.encodeEnvelope(envelope);

    assertThat(MessageCodec.decodeEnvelope(bytes)).isEqualTo(envelope);
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> MessageCodec.decodeEnvelope(truncated))
          .isInstanceOf(FormatException.class);
    }
  }

  /** The cluster's stored state has the encoding of a {@link StateChange} too. */
  @ParameterizedTest
  @MethodSource("listMessages")
  void mutatedMessageIsDecodedOrRefused(ControlMessage message) {
    DecoderFuzzer.fuzzDecoder(
        MessageCodec.encodeEnvelope(new Envelope(42, "sender:1", message)),
        MessageCodec::decodeEnvelope);
  }

  @Test
  void everyMessageTypeIsCovered() {
    assertThat(listMessages())
        .<Class<?>>map(Object::getClass)
        .containsExactlyInAnyOrder(ControlMessage.class.getPermittedSubclasses());
  }

  @Test
  void otherFormatVersionIsRefused() {
    assertThatThrownBy(() -> MessageCodec.decodeEnvelope(new byte[] {1}))
        .hasMessageContaining("control message has format version 1");
  }
}
