package dev.braid.core.sink;

import dev.braid.core.channel.RejectedRow;
import dev.braid.core.channel.RowFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A frame on its way into a transaction.
 *
 * @param scans for a frame of a snapshot, the scans with the versions to leave out. The one with
 *     the later offsets is first.
 * @param rejectedRows collects the rows that the encoding leaves out because of their size
 * @param lookup the records of the frame's keys if one of {@code scans} is on the disk
 */
record SinkFrame(
    int edge,
    RowFrame frame,
    List<TopicScan> scans,
    List<RejectedRow> rejectedRows,
    @Nullable FrameLookup lookup) {
  SinkFrame(int edge, RowFrame frame, List<TopicScan> scans) {
    this(edge, frame, scans, new ArrayList<>(), null);
  }

  SinkFrame withLookup(FrameLookup completeLookup) {
    return new SinkFrame(edge, frame, scans, rejectedRows, completeLookup);
  }

  long getLookupBytes() {
    return lookup == null ? 0 : lookup.getResultBytes();
  }

  /** Returns whether the frame needs another transaction. No encoding may be running. */
  boolean hasUnencodedRows() {
    return frame.rows().hasRemaining();
  }

  /** Returns the key's last record in the scanned ranges, or null. Call it once for each row. */
  @Nullable VersionEntry findLastRecord(byte[] key, int offset, int length) {
    if (lookup != null) {
      return lookup.takeResult();
    }
    for (int index = 0; index < scans.size(); index++) {
      WrittenVersions versions = scans.get(index).getVersions();
      if (versions.isOnDisk()) {
        throw new IllegalStateException("a frame of edge " + edge + " has skipped its lookup");
      }
      VersionEntry entry = versions.findEntry(key, offset, length);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }
}
