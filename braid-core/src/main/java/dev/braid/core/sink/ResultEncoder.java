package dev.braid.core.sink;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.RejectedRow;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RowFormatter;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;

/**
 * Turns frames into the records of one transaction. It runs off the event loop, one call at a time.
 */
final class ResultEncoder {
  /**
   * The records of the first frames, and their encoded {@link VersionEntry entries} by frame.
   *
   * @param loweringEdges the edges with a tombstone, or with a record that has a lower version than
   *     its key has in the topic
   */
  record Transaction(ResultBatch batch, List<byte[]> frameEntries, BitSet loweringEdges) {
    int frameCount() {
      return frameEntries.size();
    }
  }

  private final int sink;
  private final RowLayout layout;
  private final KeyRouter router;

  /** The partitions of the task. If it has only one, a key needs no hashing. */
  private final int[] partitions;

  private final RowFormatter formatter;
  private final VersionHasher hasher;
  private final ByteWriter json = new ByteWriter();

  ResultEncoder(JobTopology topology, TaskId task, VersionHasher hasher) {
    this.hasher = hasher;
    this.sink = task.stage();
    this.partitions = topology.results().get(sink).listPartitions(task.index());
    ViewPlan view = topology.plan().views().get(topology.plan().sinks().get(sink).view());

    this.layout = view.layout();
    this.router = new KeyRouter(topology);
    this.formatter = new RowFormatter(view);
  }

  /**
   * Encodes frames until the records have {@code maxBytes}. JSON can be many times larger than a
   * frame, so it also stops inside a frame whose own records have {@code maxBytesPerFrame}. The
   * next call continues that frame. {@code maxBytesPerFrame} must be at least {@code maxBytes}.
   */
  Transaction encodeFrames(
      List<SinkFrame> frames, long maxBytes, long maxBytesPerFrame, RecordSizeLimit sizeLimit) {
    ResultBatch batch = new ResultBatch();
    List<byte[]> frameEntries = new ArrayList<>();
    ByteWriter entries = new ByteWriter();
    BitSet loweringEdges = new BitSet();
    while (frameEntries.size() < frames.size() && batch.getSizeBytes() < maxBytes) {
      SinkFrame sinkFrame = frames.get(frameEntries.size());
      entries.clear();
      long startBytes = batch.getSizeBytes();
      EntryCodec.readEntries(
          sinkFrame.frame().rows(),
          layout,
          () -> batch.getSizeBytes() - startBytes >= maxBytesPerFrame,
          (key, offset, length, row, blobs) -> {
            SinkFrame.ScannedRecord written = sinkFrame.findLastRecord(key, offset, length);
            json.clear();
            json.writeByte('{');
            formatter.writeFields(key, offset, length, row, blobs, json);
            json.writeByte('}');
            long valueHash = KeyHash.hashKey(json.getArray(), 0, json.size());
            long version = row[RowLayout.VERSION];
            if (written != null && version < written.entry().version()) {
              loweringEdges.set(sinkFrame.edge());
            }
            // After an accepted loss, a new row may have a version that the topic already has.
            if (written == null || !written.isLastValue(valueHash)) {
              OptionalInt requiredBytes = sizeLimit.findRequiredBytes(length, json.size());
              if (requiredBytes.isPresent()) {
                sinkFrame
                    .rejectedRows()
                    .add(
                        new RejectedRow(
                            Arrays.copyOfRange(key, offset, offset + length),
                            requiredBytes.getAsInt()));
                return;
              }
              if (written != null) {
                // After an accepted loss, a later row can equal the scanned record again.
                written.markSuperseded();
              }
              batch.addRecord(findPartition(key, offset, length), key, offset, length, json);
              hasher.createEntry(key, offset, length, valueHash, version).writeTo(entries);
            }
          });
      frameEntries.add(entries.toByteArray());
    }
    return new Transaction(batch, frameEntries, loweringEdges);
  }

  /** Encodes the tombstones of one owner's {@code keys}. It may run on the event loop. */
  Transaction encodeTombstones(int edge, List<byte[]> keys) {
    ResultBatch batch = new ResultBatch();
    ByteWriter entries = new ByteWriter();
    ByteWriter emptyValue = new ByteWriter(0);
    long valueHash = KeyHash.hashKey(emptyValue.getArray(), 0, 0);
    for (byte[] key : keys) {
      batch.addRecord(findPartition(key, 0, key.length), key, 0, key.length, emptyValue);
      hasher.createEntry(key, 0, key.length, valueHash, 0).writeTo(entries);
    }
    BitSet loweringEdges = new BitSet();
    loweringEdges.set(edge);
    return new Transaction(batch, List.of(entries.toByteArray()), loweringEdges);
  }

  private int findPartition(byte[] key, int offset, int length) {
    return partitions.length == 1
        ? partitions[0]
        : router.getResultPartition(sink, key, offset, length);
  }
}
