package dev.braid.core.placement;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskId;
import dev.braid.state.Horizon;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a {@link StateChange}. The enclosing object or message carries the format
 * version.
 */
public final class StateCodec {
  /** The version that this release writes. */
  public static final int FORMAT_VERSION = 10;

  private StateCodec() {}

  public static void writeChange(ByteWriter writer, StateChange change) {
    writeFieldsBeforeTasks(writer, change);
    FieldCodec.writeList(writer, change.tasks(), StateCodec::writeTask);
  }

  /** Writes the form for workers, which is never stored. It reorders the tasks. */
  public static void writeCompactChange(ByteWriter writer, StateChange change) {
    writeFieldsBeforeTasks(writer, change);
    PlacementRunCodec.writePlacements(writer, change.tasks());
  }

  public static StateChange readCompactChange(ByteReader reader) {
    return readChange(reader, FORMAT_VERSION, PlacementRunCodec::readPlacements);
  }

  private static void writeFieldsBeforeTasks(ByteWriter writer, StateChange change) {
    writer.writeVarLong(change.baseVersion());
    writer.writeVarLong(change.version());
    writeHeader(writer, change.header());
    FieldCodec.writeList(writer, change.coordinators(), StateCodec::writeCoordinator);
    FieldCodec.writeList(writer, change.sessions(), StateCodec::writeSession);
    FieldCodec.writeIntegers(writer, change.fencedSessions());
    FieldCodec.writeList(writer, change.jobs(), StateCodec::writeJob);
    FieldCodec.writeIntegers(writer, change.removedJobs());
  }

  public static StateChange readChange(ByteReader reader) {
    return readChange(reader, FORMAT_VERSION);
  }

  /** Reads a change that was stored with {@code formatVersion}. */
  public static StateChange readChange(ByteReader reader, int formatVersion) {
    return readChange(
        reader,
        formatVersion,
        tasks -> FieldCodec.readList(tasks, item -> readTask(item, formatVersion)));
  }

  private static StateChange readChange(
      ByteReader reader, int formatVersion, Function<ByteReader, List<TaskPlacement>> taskReader) {
    return new StateChange(
        reader.readVarLong(),
        reader.readVarLong(),
        readHeader(reader),
        FieldCodec.readList(reader, item -> readCoordinator(item, formatVersion)),
        FieldCodec.readList(reader, StateCodec::readSession),
        FieldCodec.readIntegers(reader),
        FieldCodec.readList(reader, item -> readJob(item, formatVersion)),
        FieldCodec.readIntegers(reader),
        taskReader.apply(reader));
  }

  /** Reads a change of any format version only as far as its cluster id. */
  public static long readClusterId(ByteReader reader) {
    var unusedBaseVersion = reader.readVarLong();
    var unusedVersion = reader.readVarLong();
    return reader.readLong();
  }

  public static void writeRegistration(ByteWriter writer, WorkerRegistration registration) {
    writeNode(writer, registration.node());
    writer.writeVarLong(registration.loopCount());
    writer.writeVarLong(registration.leaseNanos());
    writer.writeLong(registration.nonce());
    writer.writeBoolean(registration.isDrained());
  }

  public static WorkerRegistration readRegistration(ByteReader reader) {
    try {
      return new WorkerRegistration(
          readNode(reader),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readLong(),
          reader.readBoolean());
    } catch (IllegalArgumentException failure) {
      throw new FormatException("malformed worker registration: " + failure.getMessage());
    }
  }

  private static void writeHeader(ByteWriter writer, ClusterHeader header) {
    writer.writeLong(header.clusterId());
    writer.writeVarLong(header.coordinatorCount());
    writer.writeVarLong(header.lastSessionId());
    writer.writeVarLong(header.lastJobId());
    writer.writeVarLong(header.expectedWorkerCount());
  }

  private static ClusterHeader readHeader(ByteReader reader) {
    return new ClusterHeader(
        reader.readLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt());
  }

  private static void writeNode(ByteWriter writer, NodeInfo node) {
    writer.writeString(node.id());
    writer.writeString(node.address());
    writer.writeString(node.rack());
    writer.writeString(node.url());
  }

  private static NodeInfo readNode(ByteReader reader) {
    return new NodeInfo(
        reader.readString(), reader.readString(), reader.readString(), reader.readString());
  }

  private static void writeCoordinator(ByteWriter writer, CoordinatorRecord coordinator) {
    writeNode(writer, coordinator.node());
    writer.writeString(coordinator.identity().token());
    writer.writeString(coordinator.identity().directoryId());
    writer.writeVarLong(coordinator.generation());
    FieldCodec.writeEnum(writer, coordinator.admission());
    writer.writeBoolean(coordinator.hasTakeoverProof());
    writer.writeBoolean(coordinator.isChallenged());
    writer.writeVarLong(coordinator.answerCount());
  }

  private static CoordinatorRecord readCoordinator(ByteReader reader, int formatVersion) {
    return new CoordinatorRecord(
        readNode(reader),
        new ProcessIdentity(reader.readString(), formatVersion >= 7 ? reader.readString() : ""),
        reader.readVarInt(),
        FieldCodec.readEnum(reader, CoordinatorRecord.Admission.class),
        formatVersion < 7 || reader.readBoolean(),
        formatVersion >= 3 && reader.readBoolean(),
        formatVersion >= 3 ? reader.readVarInt() : 0);
  }

  private static void writeSession(ByteWriter writer, WorkerSession session) {
    writer.writeVarLong(session.id());
    writeRegistration(writer, session.registration());
    writer.writeBoolean(session.isRevoked());
    FieldCodec.writeEnum(writer, session.mode());
  }

  private static WorkerSession readSession(ByteReader reader) {
    return new WorkerSession(
        reader.readVarInt(),
        readRegistration(reader),
        reader.readBoolean(),
        FieldCodec.readEnum(reader, WorkerSession.Mode.class));
  }

  private static void writeJob(ByteWriter writer, JobDefinition job) {
    writer.writeString(job.topologyJson());
    FieldCodec.writeEnum(writer, job.phase());
    FieldCodec.writeList(writer, job.claims(), StateCodec::writeClaim);
    FieldCodec.writeList(writer, job.inputLosses(), StateCodec::writeInputLoss);
    FieldCodec.writeList(writer, job.retentions(), StateCodec::writeRetention);
    writer.writeVarLong(job.resumeCount());
    StopRecord stop = job.stop();
    writer.writeBoolean(stop != null);
    if (stop != null) {
      writeStop(writer, stop);
    }
    FieldCodec.writeList(writer, job.finalOffsets(), ByteWriter::writeVarLong);
  }

  private static JobDefinition readJob(ByteReader reader, int formatVersion) {
    return JobDefinition.parse(
            reader.readString(),
            FieldCodec.readEnum(reader, JobDefinition.Phase.class),
            formatVersion >= 4 ? FieldCodec.readList(reader, StateCodec::readClaim) : List.of(),
            formatVersion >= 5 ? FieldCodec.readList(reader, StateCodec::readInputLoss) : List.of(),
            formatVersion >= 5 ? FieldCodec.readList(reader, StateCodec::readRetention) : List.of(),
            formatVersion >= 5 ? reader.readVarInt() : 0,
            formatVersion >= 7 && reader.readBoolean() ? readStop(reader) : null)
        .withFinalOffsets(
            formatVersion >= 10 ? FieldCodec.readList(reader, ByteReader::readVarLong) : List.of());
  }

  private static void writeStop(ByteWriter writer, StopRecord stop) {
    writer.writeVarLong(stop.requestId());
    FieldCodec.writeEnum(writer, stop.outcome());
    writer.writeVarLong(stop.outcomeVersion());
    FieldCodec.writeList(writer, stop.finalOffsets(), ByteWriter::writeVarLong);
    writer.writeBoolean(stop.isConfirmed());
  }

  private static StopRecord readStop(ByteReader reader) {
    return new StopRecord(
        reader.readVarLong(),
        FieldCodec.readEnum(reader, StopOutcome.class),
        reader.readVarLong(),
        FieldCodec.readList(reader, ByteReader::readVarLong),
        reader.readBoolean());
  }

  private static void writeInputLoss(ByteWriter writer, InputLoss loss) {
    writer.writeVarLong(loss.task().pack());
    writer.writeVarLong(loss.epoch());
    writer.writeString(loss.cause());
    loss.diagnosis().writeTo(writer);
  }

  private static InputLoss readInputLoss(ByteReader reader) {
    return new InputLoss(
        TaskId.unpack(reader.readVarInt()),
        reader.readVarInt(),
        reader.readString(),
        Diagnosis.readFrom(reader));
  }

  private static void writeClaim(ByteWriter writer, TopicClaim claim) {
    writer.writeVarLong(claim.generation());
    FieldCodec.writeEnum(writer, claim.state());
    FieldCodec.writeList(writer, claim.requiredOffsets(), ByteWriter::writeVarLong);
  }

  private static TopicClaim readClaim(ByteReader reader) {
    return new TopicClaim(
        reader.readVarInt(),
        FieldCodec.readEnum(reader, TopicClaim.State.class),
        FieldCodec.readList(reader, ByteReader::readVarLong));
  }

  private static void writeRetention(ByteWriter writer, TopicRetention retention) {
    writer.writeString(retention.topicId());
    writer.writeVarLong(retention.configuredMillis());
    writer.writeVarLong(retention.sampledMillis());
    writer.writeVarLong(retention.liveFromMillis());
    FieldCodec.writeList(writer, retention.liveOffsets(), ByteWriter::writeVarLong);
  }

  private static TopicRetention readRetention(ByteReader reader) {
    return new TopicRetention(
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        FieldCodec.readList(reader, ByteReader::readVarLong));
  }

  static void writeTask(ByteWriter writer, TaskPlacement placement) {
    writer.writeVarLong(placement.jobId());
    writer.writeVarLong(placement.task().pack());
    writer.writeVarLong(placement.epoch());
    writer.writeVarLong(placement.session());
    writer.writeVarLong(placement.loop());
    FieldCodec.writeIntegers(writer, placement.unfencedSessions());
    writer.writeVarLong(placement.getSuccessorSession());
    Successor successor = placement.successor();
    if (successor != null) {
      writer.writeVarLong(successor.loop());
      FieldCodec.writeEnum(writer, successor.phase());
    }
    CrashRecord crash = placement.crash();
    writer.writeBoolean(crash != null);
    if (crash != null) {
      writer.writeVarLong(crash.epoch());
      writer.writeVarLong(crash.crashCount());
      writer.writeLong(crash.wallMillis());
      writer.writeString(crash.cause());
    }
    placement.checkpoints().writeTo(writer);
  }

  static TaskPlacement readTask(ByteReader reader, int formatVersion) {
    return new TaskPlacement(
        reader.readVarInt(),
        TaskId.unpack(reader.readVarInt()),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        FieldCodec.readIntegers(reader),
        readSuccessor(reader),
        formatVersion >= 3 && reader.readBoolean() ? readCrash(reader) : null,
        formatVersion >= 5
            ? CheckpointRecord.readFrom(reader, /* hasGapCount= */ formatVersion < 7)
            : CheckpointRecord.ofExpiry(
                formatVersion == 4 && reader.readBoolean(), Horizon.NO_TIME));
  }

  private static CrashRecord readCrash(ByteReader reader) {
    return new CrashRecord(
        reader.readVarInt(), reader.readVarInt(), reader.readLong(), reader.readString());
  }

  private static @Nullable Successor readSuccessor(ByteReader reader) {
    int session = reader.readVarInt();
    return session == WorkerSession.NONE
        ? null
        : new Successor(
            session, reader.readVarInt(), FieldCodec.readEnum(reader, Successor.Phase.class));
  }
}
