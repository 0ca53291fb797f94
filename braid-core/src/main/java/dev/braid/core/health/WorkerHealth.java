package dev.braid.core.health;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.FieldCodec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A worker's measurements of itself. Each heartbeat carries all of them, so a fault that the newest
 * heartbeat does not list has ended.
 *
 * @param lagMillis how long work has lately waited for each thread
 * @param isSaturated whether the cores that the worker may use have lately had almost no idle time
 * @param roundTripMillis the median round trip to other workers
 * @param linkCount the number of other workers that this one monitors
 * @param probesKafka whether {@code silentServices} covers the Kafka clusters
 * @param reachedBrokerHashes the hash codes of the addresses of the brokers that have just answered
 */
public record WorkerHealth(
    Admission admission,
    Map<WorkerThread, Integer> lagMillis,
    int stolenPercent,
    boolean isSaturated,
    int roundTripMillis,
    int linkCount,
    List<SilentPeer> silentPeers,
    boolean probesKafka,
    List<SilentService> silentServices,
    List<Integer> reachedBrokerHashes) {
  public static final int STARVED_STOLEN_PERCENT = 50;

  /** Machines with this much stolen time have stalled for seconds. See journal/stolen-time.md. */
  public static final int CONTENDED_STOLEN_PERCENT = 20;

  /** The health of a worker that has nothing to report. */
  public static final WorkerHealth NORMAL =
      new WorkerHealth(
          Admission.ADMITTED,
          WorkerThread.createMap(thread -> 0),
          0,
          false,
          0,
          0,
          List.of(),
          true,
          List.of(),
          List.of());

  private static final int STARVED_LAG_MILLIS = 400;

  /** Whether the worker has proved that it can run tasks. */
  public enum Admission {
    /** Its process is new, and has not reached all services and peers yet. */
    STARTING,
    /** Its previous session was revoked. */
    QUARANTINED,
    ADMITTED
  }

  /**
   * A worker from which nothing has arrived, although it was probed.
   *
   * @param isUsed whether tasks or reads need the link
   * @param isFlapping whether the link has just had two other silences
   */
  public record SilentPeer(int session, int silenceMillis, boolean isUsed, boolean isFlapping) {}

  /**
   * A service that has not answered lately.
   *
   * @param silenceMillis 0 while the first answer is not overdue
   */
  public record SilentService(ExternalService service, int silenceMillis) {
    public long getSilenceNanos() {
      return TimeUnit.MILLISECONDS.toNanos(silenceMillis);
    }

    /** Returns whether an answer is late even by the running time of the responsible thread. */
    public boolean isOverdue() {
      return getSilenceNanos() >= service.kind().getSilenceTimeoutNanos();
    }
  }

  /** Returns the lag of {@code thread}, or that of the heartbeat thread if it is higher. */
  public int getLagMillis(WorkerThread thread) {
    return Math.max(
        lagMillis.getOrDefault(thread, 0), lagMillis.getOrDefault(WorkerThread.HEARTBEAT, 0));
  }

  public int getMaxLagMillis() {
    return Collections.max(lagMillis.values());
  }

  /** Returns whether {@code thread} gets too little CPU time for its timeouts to be evidence. */
  public boolean isStarved(WorkerThread thread) {
    return isStarvedAtLag(getLagMillis(thread));
  }

  /** Returns whether any thread is starved. */
  public boolean isStarved() {
    return isStarvedAtLag(getMaxLagMillis());
  }

  /** Returns whether the worker is saturated, or the hypervisor steals much of its CPU time. */
  public boolean isContended() {
    return isSaturated || stolenPercent >= CONTENDED_STOLEN_PERCENT;
  }

  public boolean probesService(ExternalService service) {
    return switch (service.kind()) {
      case KAFKA -> probesKafka;
      case OBJECT_STORE -> true;
      case KAFKA_BROKER ->
          reachedBrokerHashes.contains(service.address().hashCode())
              || silentServices.stream().anyMatch(silent -> silent.service().equals(service));
    };
  }

  /** Returns whether {@code service} has been silent for its cut timeout. */
  public boolean isCutOffFrom(ExternalService service) {
    return silentServices.stream()
        .anyMatch(
            silent ->
                silent.service().equals(service)
                    && silent.getSilenceNanos() >= service.kind().getCutTimeoutNanos());
  }

  public void writeTo(ByteWriter writer) {
    FieldCodec.writeEnum(writer, admission);
    for (WorkerThread thread : WorkerThread.values()) {
      writer.writeVarLong(lagMillis.getOrDefault(thread, 0));
    }
    writer.writeVarLong(stolenPercent);
    writer.writeBoolean(isSaturated);
    writer.writeVarLong(roundTripMillis);
    writer.writeVarLong(linkCount);
    FieldCodec.writeList(
        writer,
        silentPeers,
        (output, peer) -> {
          output.writeVarLong(peer.session());
          output.writeVarLong(peer.silenceMillis());
          output.writeBoolean(peer.isUsed());
          output.writeBoolean(peer.isFlapping());
        });
    writer.writeBoolean(probesKafka);
    FieldCodec.writeList(
        writer,
        silentServices,
        (output, silent) -> {
          FieldCodec.writeEnum(output, silent.service().kind());
          output.writeString(silent.service().address());
          output.writeVarLong(silent.silenceMillis());
        });
    FieldCodec.writeList(writer, reachedBrokerHashes, ByteWriter::writeInt);
  }

  public static WorkerHealth readFrom(ByteReader reader) {
    return new WorkerHealth(
        FieldCodec.readEnum(reader, Admission.class),
        WorkerThread.createMap(thread -> reader.readVarInt()),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readVarInt(),
        FieldCodec.readList(
            reader,
            input ->
                new SilentPeer(
                    input.readVarInt(),
                    input.readVarInt(),
                    input.readBoolean(),
                    input.readBoolean())),
        reader.readBoolean(),
        FieldCodec.readList(reader, WorkerHealth::readSilentService),
        FieldCodec.readList(reader, ByteReader::readInt));
  }

  /** Converts a duration to the unit of this record's fields. */
  static int toMillis(long nanos) {
    return (int) Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMillis(Math.max(0, nanos)));
  }

  private static SilentService readSilentService(ByteReader reader) {
    ExternalService.Kind kind = FieldCodec.readEnum(reader, ExternalService.Kind.class);
    return new SilentService(new ExternalService(kind, reader.readString()), reader.readVarInt());
  }

  private boolean isStarvedAtLag(int millis) {
    return millis >= STARVED_LAG_MILLIS || stolenPercent >= STARVED_STOLEN_PERCENT;
  }
}
