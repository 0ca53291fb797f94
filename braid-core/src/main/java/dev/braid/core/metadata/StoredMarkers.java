package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The section of an owner's checkpoint metadata that holds its outstanding markers (R9).
 *
 * <pre>
 * varint  gapCount
 * varint  candidate count
 * for each candidate: a varint of its entry count
 *   for each entry: 8 bytes of the key's hash, then varints of the partition and the end offset
 * </pre>
 *
 * @param gapCount how many of the job's accepted gaps the entries account for
 */
public record StoredMarkers(int gapCount, List<List<Entry>> entriesByCandidate) {
  /** In place of a key's hash, this marks every key. */
  public static final long ALL_KEYS = Long.MIN_VALUE;

  /** The key's slot may lack events of {@code partition} that lie before {@code endOffset}. */
  public record Entry(long keyHash, int partition, long endOffset) {}

  static StoredMarkers readFrom(ByteReader reader) {
    StoredMarkers stored = new StoredMarkers(reader.readVarInt(), new ArrayList<>());
    for (int candidateCount = reader.readCount(); candidateCount > 0; candidateCount--) {
      List<Entry> entries = new ArrayList<>();
      for (int entryCount = reader.readCount(); entryCount > 0; entryCount--) {
        entries.add(new Entry(reader.readLong(), reader.readVarInt(), reader.readVarLong()));
      }
      stored.entriesByCandidate().add(entries);
    }
    return stored;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(gapCount);
    writer.writeVarLong(entriesByCandidate.size());
    for (List<Entry> entries : entriesByCandidate) {
      writer.writeVarLong(entries.size());
      for (Entry entry : entries) {
        writer.writeLong(entry.keyHash());
        writer.writeVarLong(entry.partition());
        writer.writeVarLong(entry.endOffset());
      }
    }
  }
}
