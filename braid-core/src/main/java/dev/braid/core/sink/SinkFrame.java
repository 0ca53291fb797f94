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
 */
record SinkFrame(int edge, RowFrame frame, List<TopicScan> scans, List<RejectedRow> rejectedRows) {
  SinkFrame(int edge, RowFrame frame, List<TopicScan> scans) {
    this(edge, frame, scans, new ArrayList<>());
  }

  /** Returns whether the frame needs another transaction. No encoding may be running. */
  boolean hasUnencodedRows() {
    return frame.rows().hasRemaining();
  }

  /** Returns the key's last record in the scanned ranges, or null. It may block on the disk. */
  @Nullable VersionEntry findLastRecord(byte[] key, int offset, int length) {
    for (int index = 0; index < scans.size(); index++) {
      VersionEntry entry = scans.get(index).getVersions().findEntry(key, offset, length);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }
}
