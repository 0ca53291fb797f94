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
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;

/**
 * Turns frames into the records of one transaction. It runs off the event loop, one call at a time.
 */
final class ResultEncoder {
  /**
   * The records of the first frames, and their encoded {@link VersionEntry entries} by frame.
   *
   * @param hasLowerVersion whether a record has a lower version than its key has in the topic
   */
  record Transaction(ResultBatch batch, List<byte[]> frameEntries, boolean hasLowerVersion) {
    int frameCount() {
      return frameEntries.size();
    }
  }

  private final int sink;
  private final RowLayout layout;
  private final KeyRouter router;

  /** The partitions of the task. If it has only one, a key needs no hashing. */
  private final int[] partitions;

  private final int keyHeaderBytes;
  private final ResultFormat format;
  private final VersionHasher hasher;
  private final ByteWriter json = new ByteWriter();

  ResultEncoder(JobTopology topology, TaskId task, VersionHasher hasher) {
    this.hasher = hasher;
    this.sink = task.stage();
    this.partitions = topology.results().get(sink).listPartitions(task.index());
    ViewPlan view = topology.plan().views().get(topology.plan().sinks().get(sink).view());

    this.layout = view.layout();
    this.router = new KeyRouter(topology);
    this.keyHeaderBytes = new KeyCodec(view).getHeaderBytes();
    this.format = ResultFormat.createFormat(topology, sink);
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
    boolean[] hasLowerVersion = {false};
    while (frameEntries.size() < frames.size() && batch.getSizeBytes() < maxBytes) {
      SinkFrame sinkFrame = frames.get(frameEntries.size());
      entries.clear();
      long startBytes = batch.getSizeBytes();
      EntryCodec.readEntries(
          sinkFrame.frame().rows(),
          layout,
          () -> batch.getSizeBytes() - startBytes >= maxBytesPerFrame,
          (key, offset, length, row, blobs) -> {
            VersionEntry written = sinkFrame.findLastRecord(key, offset, length);
            json.clear();
            format.writeValue(key, offset, length, row, blobs, json);
            long valueHash = format.hashValue(json.getArray(), json.size());
            long version = format.getVersion(row);
            if (written != null && version < written.version()) {
              hasLowerVersion[0] = true;
            }
            if (written == null || written.valueHash() != valueHash) {
              OptionalInt requiredBytes =
                  sizeLimit.findRequiredBytes(length - keyHeaderBytes, json.size());
              if (requiredBytes.isPresent()) {
                sinkFrame
                    .rejectedRows()
                    .add(
                        new RejectedRow(
                            Arrays.copyOfRange(key, offset, offset + length),
                            requiredBytes.getAsInt()));
                return;
              }
              batch.addRecord(
                  findPartition(key, offset, length),
                  key,
                  offset + keyHeaderBytes,
                  length - keyHeaderBytes,
                  json);
              hasher.createEntry(key, offset, length, valueHash, version).writeTo(entries);
            }
          });
      frameEntries.add(entries.toByteArray());
    }
    return new Transaction(batch, frameEntries, hasLowerVersion[0]);
  }

  private int findPartition(byte[] key, int offset, int length) {
    return partitions.length == 1
        ? partitions[0]
        : router.getResultPartition(sink, key, offset, length);
  }
}
