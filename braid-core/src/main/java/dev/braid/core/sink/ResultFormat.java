package dev.braid.core.sink;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RowFormatter;
import org.jspecify.annotations.Nullable;

/** The values in a result topic, and how a sink recognizes those that it has written (R10). */
sealed interface ResultFormat {
  static ResultFormat createFormat(JobTopology job, int sink) {
    ViewPlan view = job.plan().views().get(job.plan().sinks().get(sink).view());
    return view.deduplicates()
        ? new CopiedRecords()
        : new JsonRows(view, job.results().get(sink).comparedColumnCount());
  }

  /** One thread at a time may call it. The other methods are thread-safe. */
  void writeValue(byte[] key, int offset, int length, long[] row, byte[][] blobs, ByteWriter value);

  /** A sink omits a value if its key's last record has the same hash. */
  long hashValue(byte[] value, int length);

  long getVersion(long[] row);

  /** Returns 0 if {@code value} is not one of {@link #writeValue}. */
  long parseVersion(byte[] value);

  /** Returns whether a scan that lacks deleted records could let the sink write a wrong one. */
  boolean needsAllRecords();

  /** The rows of an aggregation. An erased row has the empty value, which is a tombstone. */
  final class JsonRows implements ResultFormat {
    private final ViewPlan view;
    private final int comparedColumnCount;

    /** Null until the first row, since scans never need it. */
    private @Nullable RowFormatter formatter;

    private JsonRows(ViewPlan view, int comparedColumnCount) {
      this.view = view;
      this.comparedColumnCount = comparedColumnCount;
    }

    @Override
    public void writeValue(
        byte[] key, int offset, int length, long[] row, byte[][] blobs, ByteWriter value) {
      if (view.layout().isErased(row, 0)) {
        return;
      }
      if (formatter == null) {
        formatter = new RowFormatter(view);
      }
      value.writeByte('{');
      formatter.writeFields(key, offset, length, row, blobs, value);
      value.writeByte('}');
    }

    @Override
    public long hashValue(byte[] value, int length) {
      return ValueHash.hashValue(value, length, comparedColumnCount);
    }

    @Override
    public long getVersion(long[] row) {
      return row[RowLayout.VERSION];
    }

    @Override
    public long parseVersion(byte[] value) {
      return value.length == 0 && view.layout().canErase()
          ? RowLayout.ERASED_VERSION
          : RowFormatter.parseVersion(value);
    }

    @Override
    public boolean needsAllRecords() {
      return false;
    }
  }

  /**
   * Input records, unchanged. A replay may choose another copy of an id, so all copies count as the
   * same version of their key (R17).
   */
  record CopiedRecords() implements ResultFormat {
    private static final long VERSION = 1;

    @Override
    public void writeValue(
        byte[] key, int offset, int length, long[] row, byte[][] blobs, ByteWriter value) {
      value.writeBytes(blobs[0], 0, blobs[0].length);
    }

    @Override
    public long hashValue(byte[] value, int length) {
      return VERSION;
    }

    @Override
    public long getVersion(long[] row) {
      return VERSION;
    }

    @Override
    public long parseVersion(byte[] value) {
      return VERSION;
    }

    @Override
    public boolean needsAllRecords() {
      return true;
    }
  }
}
