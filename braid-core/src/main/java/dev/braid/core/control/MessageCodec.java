package dev.braid.core.control;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.control.ControlMessage.CrashReport;
import dev.braid.core.control.ControlMessage.EarlySuccessor;
import dev.braid.core.control.ControlMessage.ExitRequest;
import dev.braid.core.control.ControlMessage.Grant;
import dev.braid.core.control.ControlMessage.Heartbeat;
import dev.braid.core.control.ControlMessage.JoinRequest;
import dev.braid.core.control.ControlMessage.PartitionCount;
import dev.braid.core.control.ControlMessage.PeerStatus;
import dev.braid.core.control.ControlMessage.PreloadedTasks;
import dev.braid.core.control.ControlMessage.RelayedReports;
import dev.braid.core.control.ControlMessage.RelayedStatus;
import dev.braid.core.control.ControlMessage.RuleSwitchRequest;
import dev.braid.core.control.ControlMessage.SentPositionReply;
import dev.braid.core.control.ControlMessage.SentPositionReport;
import dev.braid.core.control.ControlMessage.SentPositionRequest;
import dev.braid.core.control.ControlMessage.SessionEnded;
import dev.braid.core.control.ControlMessage.StateCopy;
import dev.braid.core.control.ControlMessage.StateCopyRequest;
import dev.braid.core.control.ControlMessage.StateRequest;
import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.control.ControlMessage.StoredChange;
import dev.braid.core.control.ControlMessage.TaskReports;
import dev.braid.core.control.ControlMessage.UnheardSession;
import dev.braid.core.control.ControlMessage.VersionNotice;
import dev.braid.core.control.ControlMessage.WriteNotice;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.lease.LeaseStatus;
import dev.braid.core.lease.SendTime;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.placement.FieldCodec;
import dev.braid.core.placement.StateCodec;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The wire format: format version, cluster id, sender address, message type, and the fields. */
public final class MessageCodec {
  private static final int FORMAT_VERSION = 10;

  /** A message's type on the wire is the index of its format here. */
  private static final List<Format<?>> FORMATS =
      List.of(
          new Format<>(
              Heartbeat.class,
              (writer, heartbeat) -> {
                heartbeat.health().writeTo(writer);
                writer.writeBoolean(heartbeat.lease().wasValid());
                FieldCodec.writeIntegers(writer, heartbeat.lease().generations());
                writeHeartbeat(writer, heartbeat);
              },
              reader ->
                  readHeartbeat(
                      reader,
                      WorkerHealth.readFrom(reader),
                      new LeaseStatus(reader.readBoolean(), FieldCodec.readIntegers(reader)))),
          new Format<>(Grant.class, MessageCodec::writeGrant, MessageCodec::readGrant),
          new Format<>(
              JoinRequest.class,
              (writer, request) -> StateCodec.writeRegistration(writer, request.registration()),
              reader -> new JoinRequest(StateCodec.readRegistration(reader))),
          new Format<>(
              SessionEnded.class,
              (writer, ended) -> {
                writer.writeVarLong(ended.session());
                writer.writeLong(ended.nonce());
              },
              reader -> new SessionEnded(reader.readVarInt(), reader.readLong())),
          new Format<>(
              EarlySuccessor.class,
              (writer, successor) -> {
                writer.writeVarLong(successor.session());
                writer.writeVarLong(successor.taskKey());
                writer.writeVarLong(successor.epoch());
                writer.writeVarLong(successor.loop());
              },
              reader ->
                  new EarlySuccessor(
                      reader.readVarInt(),
                      reader.readVarLong(),
                      reader.readVarInt(),
                      reader.readVarInt())),
          new Format<>(
              VersionNotice.class,
              (writer, notice) -> writer.writeVarLong(notice.stateVersion()),
              reader -> new VersionNotice(reader.readVarLong())),
          new Format<>(
              StateRequest.class,
              (writer, request) -> writer.writeVarLong(request.knownVersion()),
              reader -> new StateRequest(reader.readVarLong())),
          new Format<>(
              StateUpdate.class,
              (writer, update) ->
                  FieldCodec.writeList(writer, update.changes(), StateCodec::writeCompactChange),
              reader ->
                  new StateUpdate(FieldCodec.readList(reader, StateCodec::readCompactChange))),
          new Format<>(TaskReports.class, MessageCodec::writeReports, MessageCodec::readReports),
          new Format<>(
              ControlMessage.LoadReport.class,
              (writer, report) -> {
                writer.writeVarLong(report.session());
                report.measurement().writeTo(writer);
              },
              reader ->
                  new ControlMessage.LoadReport(
                      reader.readVarInt(), LoadMeasurement.readFrom(reader))),
          new Format<>(
              ControlMessage.StatisticsReport.class,
              (writer, report) -> {
                writer.writeVarLong(report.session());
                writer.writeSizedBytes(
                    report.encodedTasks().bytes(), 0, report.encodedTasks().bytes().length);
              },
              reader ->
                  new ControlMessage.StatisticsReport(
                      reader.readVarInt(), new EncodedStatistics(reader.readSizedBytes()))),
          new Format<>(
              PartitionCount.class,
              (writer, count) -> {
                writer.writeVarLong(count.jobId());
                writer.writeVarLong(count.topicIndex());
                writer.writeVarLong(count.partitionCount());
              },
              reader ->
                  new PartitionCount(
                      reader.readVarInt(), reader.readVarInt(), reader.readVarInt())),
          new Format<>(
              RuleSwitchRequest.class,
              (writer, request) -> {
                writer.writeVarLong(request.proposal().jobId());
                writer.writeVarLong(request.proposal().source().pack());
                writer.writeVarLong(request.proposal().epoch());
                writer.writeVarLong(request.proposal().switchOffset());
                writer.writeVarLong(request.proposal().switchNumber());
              },
              reader ->
                  new RuleSwitchRequest(
                      new SwitchProposal(
                          reader.readVarInt(),
                          TaskId.unpack(reader.readVarInt()),
                          reader.readVarInt(),
                          reader.readVarLong(),
                          reader.readVarInt()))),
          new Format<>(
              StoredChange.class,
              (writer, stored) -> {
                StateCodec.writeChange(writer, stored.change());
                writer.writeString(stored.tag());
              },
              reader -> new StoredChange(StateCodec.readChange(reader), reader.readString())),
          new Format<>(
              ExitRequest.class,
              (writer, request) -> writer.writeVarLong(request.session()),
              reader -> new ExitRequest(reader.readVarInt())),
          new Format<>(CrashReport.class, MessageCodec::writeCrash, MessageCodec::readCrash),
          new Format<>(PeerStatus.class, MessageCodec::writeStatus, MessageCodec::readStatus),
          new Format<>(
              StateCopyRequest.class,
              (writer, request) -> writer.writeLong(request.stamp()),
              reader -> new StateCopyRequest(reader.readLong())),
          new Format<>(
              StateCopy.class,
              (writer, copy) -> {
                writer.writeLong(copy.stamp());
                StateCodec.writeChange(writer, copy.snapshot());
              },
              reader -> new StateCopy(reader.readLong(), StateCodec.readChange(reader))),
          new Format<>(
              RelayedStatus.class,
              (writer, relayed) -> {
                writer.writeString(relayed.originAddress());
                writer.writeString(relayed.targetAddress());
                writeStatus(writer, relayed.status());
                writer.writeBoolean(relayed.needsReply());
              },
              reader ->
                  new RelayedStatus(
                      reader.readString(),
                      reader.readString(),
                      readStatus(reader),
                      reader.readBoolean())),
          new Format<>(
              RelayedReports.class,
              (writer, relayed) ->
                  FieldCodec.writeList(writer, relayed.sessions(), MessageCodec::writeReports),
              reader -> new RelayedReports(FieldCodec.readList(reader, MessageCodec::readReports))),
          new Format<>(
              PreloadedTasks.class,
              (writer, preloaded) -> {
                writer.writeVarLong(preloaded.session());
                FieldCodec.writeList(writer, preloaded.taskKeys(), ByteWriter::writeVarLong);
              },
              reader ->
                  new PreloadedTasks(
                      reader.readVarInt(), FieldCodec.readList(reader, ByteReader::readVarLong))),
          new Format<>(WriteNotice.class, (writer, notice) -> {}, reader -> new WriteNotice()),
          new Format<>(
              SentPositionReport.class,
              (writer, report) ->
                  FieldCodec.writeList(
                      writer, report.positions(), (element, position) -> position.writeTo(element)),
              reader ->
                  new SentPositionReport(FieldCodec.readList(reader, SentPosition::readFrom))),
          new Format<>(
              SentPositionRequest.class,
              (writer, request) -> {
                writer.writeVarLong(request.taskKey());
                writer.writeVarLong(request.epoch());
              },
              reader -> new SentPositionRequest(reader.readVarLong(), reader.readVarInt())),
          new Format<>(
              SentPositionReply.class,
              (writer, reply) -> {
                writer.writeVarLong(reply.epoch());
                reply.position().writeTo(writer);
              },
              reader -> new SentPositionReply(reader.readVarInt(), SentPosition.readFrom(reader))));

  private record Format<T extends ControlMessage>(
      Class<T> type, BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder) {
    void writeFields(ByteWriter writer, ControlMessage message) {
      encoder.accept(writer, type.cast(message));
    }
  }

  private static final int HANDOVER_FLAG = 1;
  private static final int PREPARED_FLAG = 2;
  private static final int LAYOUT_FLAG = 4;

  private MessageCodec() {}

  public static byte[] encodeEnvelope(Envelope envelope) {
    int typeIndex = 0;
    while (!FORMATS.get(typeIndex).type().isInstance(envelope.message())) {
      typeIndex++;
    }
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(envelope.clusterId());
    writer.writeString(envelope.senderAddress());
    writer.writeByte(typeIndex);
    FORMATS.get(typeIndex).writeFields(writer, envelope.message());
    return writer.toByteArray();
  }

  /** Decodes a message, or throws {@link FormatException}. */
  public static Envelope decodeEnvelope(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkFormatVersion("control message", FORMAT_VERSION);
    long clusterId = reader.readLong();
    String senderAddress = reader.readString();
    int typeIndex = reader.readByte();
    if (typeIndex >= FORMATS.size()) {
      throw new FormatException("control message has unknown type " + typeIndex);
    }
    return new Envelope(clusterId, senderAddress, FORMATS.get(typeIndex).decoder().apply(reader));
  }

  /** Reads only the envelope's header, or throws {@link FormatException}. */
  public static Class<? extends ControlMessage> readType(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkFormatVersion("control message", FORMAT_VERSION);
    reader.readLong();
    reader.readString();
    int typeIndex = reader.readByte();
    return typeIndex < FORMATS.size() ? FORMATS.get(typeIndex).type() : ControlMessage.class;
  }

  /** Writes the fields that a grant repeats, which are all but the health and the lease status. */
  private static void writeHeartbeat(ByteWriter writer, Heartbeat heartbeat) {
    writer.writeVarLong(heartbeat.session());
    writer.writeLong(heartbeat.sendTime().nanos());
    writer.writeLong(heartbeat.sendTime().wallMillis());
    writer.writeVarLong(heartbeat.reportSequence());
    writer.writeVarLong(heartbeat.pendingRestoreBytes());
  }

  private static Heartbeat readHeartbeat(
      ByteReader reader, WorkerHealth health, LeaseStatus lease) {
    return new Heartbeat(
        reader.readVarInt(),
        new SendTime(reader.readLong(), reader.readLong()),
        reader.readVarLong(),
        reader.readVarLong(),
        health,
        lease);
  }

  private static void writeGrant(ByteWriter writer, Grant grant) {
    writeHeartbeat(writer, grant.heartbeat());
    writer.writeVarLong(grant.slot());
    writer.writeSignedVarLong(grant.wallMillis());
    FieldCodec.writeIntegers(writer, grant.generations());
    writer.writeVarLong(grant.stateVersion());
    writer.writeVarLong(grant.receivedReportSequence());
    writeRate(writer, grant.restoreShare().bytesPerSecond());
    writeRate(writer, grant.restoreShare().requestsPerSecond());
  }

  private static Grant readGrant(ByteReader reader) {
    Heartbeat heartbeat = readHeartbeat(reader, WorkerHealth.NORMAL, LeaseStatus.UNKNOWN);
    return new Grant(
        heartbeat,
        reader.readVarInt(),
        reader.readSignedVarLong(),
        FieldCodec.readIntegers(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        new RestoreShare(readRate(reader), readRate(reader)));
  }

  /** Most grants have no limit, which is written as 0 so that it takes one byte. */
  private static void writeRate(ByteWriter writer, long rate) {
    writer.writeVarLong(rate == Long.MAX_VALUE ? 0 : rate);
  }

  private static long readRate(ByteReader reader) {
    long rate = reader.readVarLong();
    return rate == 0 ? Long.MAX_VALUE : rate;
  }

  private static void writeReports(ByteWriter writer, TaskReports reports) {
    writer.writeVarLong(reports.session());
    writer.writeVarLong(reports.afterSequence());
    writer.writeVarLong(reports.lastSequence());
    FieldCodec.writeList(writer, reports.reports(), MessageCodec::writeReport);
  }

  private static TaskReports readReports(ByteReader reader) {
    return new TaskReports(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        FieldCodec.readList(reader, MessageCodec::readReport));
  }

  private static void writeReport(ByteWriter writer, TaskReport report) {
    writer.writeVarLong(report.jobId());
    writer.writeVarLong(report.task().pack());
    writer.writeVarLong(report.epoch());
    FieldCodec.writeEnum(writer, report.state());
    writer.writeVarLong(report.restoredBytes());
    String cause = report.cause();
    writer.writeBoolean(cause != null);
    if (cause != null) {
      writer.writeString(cause);
    }
    if (report.state() == TaskState.FAILED) {
      report.diagnosis().writeTo(writer);
    }
    report.stopProgress().writeTo(writer);
    writer.writeVarLong(report.knownSinkCount());
    writer.writeByte(
        (report.needsHandover() ? HANDOVER_FLAG : 0)
            | (report.preparedOwnerCount() > 0 ? PREPARED_FLAG : 0)
            | (report.layoutGeneration() > 0 ? LAYOUT_FLAG : 0));
    if (report.preparedOwnerCount() > 0) {
      writer.writeVarLong(report.preparedOwnerCount());
    }
    report.checkpoints().writeTo(writer);
    ResultLoss.writeList(report.resultLosses(), writer);
    if (report.layoutGeneration() > 0) {
      writer.writeVarLong(report.layoutGeneration());
    }
  }

  private static TaskReport readReport(ByteReader reader) {
    int jobId = reader.readVarInt();
    TaskId task = TaskId.unpack(reader.readVarInt());
    int epoch = reader.readVarInt();
    TaskState state = FieldCodec.readEnum(reader, TaskState.class);
    long restoredBytes = reader.readVarLong();
    String cause = reader.readBoolean() ? reader.readString() : null;
    Diagnosis diagnosis =
        state == TaskState.FAILED ? Diagnosis.readFrom(reader) : Diagnosis.EXTERNAL;
    StopProgress stopProgress = StopProgress.readFrom(reader);
    int knownSinkCount = reader.readVarInt();
    int flags = reader.readByte();
    return new TaskReport(
        jobId,
        task,
        epoch,
        state,
        restoredBytes,
        cause,
        diagnosis,
        stopProgress,
        knownSinkCount,
        (flags & HANDOVER_FLAG) != 0,
        (flags & PREPARED_FLAG) != 0 ? reader.readVarInt() : 0,
        CheckpointRecord.readFrom(reader),
        ResultLoss.readList(reader),
        (flags & LAYOUT_FLAG) != 0 ? reader.readVarInt() : 0);
  }

  private static void writeCrash(ByteWriter writer, CrashReport report) {
    writer.writeVarLong(report.session());
    writer.writeVarLong(report.jobId());
    writer.writeVarLong(report.task().pack());
    writer.writeVarLong(report.epoch());
    writer.writeString(report.cause());
  }

  private static CrashReport readCrash(ByteReader reader) {
    return new CrashReport(
        reader.readVarInt(),
        reader.readVarInt(),
        TaskId.unpack(reader.readVarInt()),
        reader.readVarInt(),
        reader.readString());
  }

  private static void writeStatus(ByteWriter writer, PeerStatus status) {
    writer.writeVarLong(status.slot());
    writer.writeVarLong(status.generation());
    writer.writeVarLong(status.sequence());
    writer.writeVarLong(status.stateVersion());
    writer.writeBoolean(status.isStoreReachable());
    writer.writeBoolean(status.isWritingSlowly());
    writer.writeVarLong(status.readTimeoutNanos());
    FieldCodec.writeList(
        writer,
        status.unheardSessions(),
        (element, unheard) -> {
          element.writeVarLong(unheard.session());
          element.writeVarLong(unheard.receivedSequence());
        });
    FieldCodec.writeIntegers(writer, status.suspectedSessions());
    FieldCodec.writeIntegers(writer, status.confirmedSessions());
    FieldCodec.writeIntegers(writer, status.exitingSlots());
    FieldCodec.writeList(writer, status.stamps(), ByteWriter::writeLong);
  }

  private static PeerStatus readStatus(ByteReader reader) {
    return new PeerStatus(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong(),
        FieldCodec.readList(
            reader, element -> new UnheardSession(element.readVarInt(), element.readVarLong())),
        FieldCodec.readIntegers(reader),
        FieldCodec.readIntegers(reader),
        FieldCodec.readIntegers(reader),
        FieldCodec.readList(reader, ByteReader::readLong));
  }
}
