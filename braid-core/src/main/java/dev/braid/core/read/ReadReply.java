package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.channel.Payload;
import dev.braid.state.table.Blobs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/** An owner's results for the keys of a {@link ReadQuery}. An empty row denotes an absent key. */
public record ReadReply(long readId, IntList indexes, List<ReadResult> results) implements Payload {
  private static final int UNAVAILABLE_TAG = 0;
  private static final int AVAILABLE_TAG = 1;
  private static final int EXPIRED_TAG = 2;
  private static final int ERASED_TAG = 3;
  private static final int MERGE_FAILED_TAG = 4;

  public static ReadReply readFrom(ByteReader reader) {
    ReadReply reply = new ReadReply(reader.readLong(), new IntArrayList(), new ArrayList<>());
    while (reader.hasRemaining()) {
      reply.indexes.add(reader.readVarInt());
      reply.results.add(
          switch (reader.readByte()) {
            case UNAVAILABLE_TAG -> ReadResult.UNAVAILABLE;
            case AVAILABLE_TAG -> readAvailableResult(reader);
            case EXPIRED_TAG -> ReadResult.EXPIRED;
            case ERASED_TAG -> ReadResult.ERASED;
            case MERGE_FAILED_TAG -> ReadResult.ofMergeFailure(reader.readString());
            default -> throw new FormatException("a read result has an unknown tag");
          });
    }
    return reply;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(readId);
    for (int position = 0; position < results.size(); position++) {
      ReadResult result = results.get(position);
      int tag =
          switch (result.status()) {
            case OK, ABSENT -> AVAILABLE_TAG;
            case EXPIRED -> EXPIRED_TAG;
            case ERASED -> ERASED_TAG;
            case MERGE_FAILED -> MERGE_FAILED_TAG;
            case UNAVAILABLE -> UNAVAILABLE_TAG;
          };
      writer.writeVarLong(indexes.getInt(position));
      writer.writeByte(tag);
      if (tag == AVAILABLE_TAG) {
        writeAvailableResult(result, writer);
      } else if (tag == MERGE_FAILED_TAG) {
        writer.writeString(result.decodeMergeFailure());
      }
    }
  }

  static void writeAvailableResult(ReadResult result, ByteWriter writer) {
    writer.writeSizedWords(result.row());
    writer.writeVarLong(result.blobs().length);
    Blobs.writeBlobs(result.blobs(), writer);
    writer.writeVarLong(result.completeThroughMillis());
    writer.writeVarLong(result.candidateMask());
  }

  static ReadResult readAvailableResult(ByteReader reader) {
    long[] row = reader.readSizedWords();
    byte[][] blobs = Blobs.createBlobs(reader.readCount());
    Blobs.readBlobs(reader, blobs);
    ReadResult.Status status = row.length == 0 ? ReadResult.Status.ABSENT : ReadResult.Status.OK;
    return new ReadResult(status, row, blobs, reader.readVarLong(), reader.readVarInt());
  }
}
