package dev.braid.state.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowBatchTest {
  @Test
  void encodingARunCopiesItsBlobsOnlyOnce() {
    int rowCount = 2000;
    byte[][] blobs = {new byte[8192]};
    RowBatch batch = new RowBatch(1, 1, rowCount);
    for (int row = 0; row < rowCount; row++) {
      batch.getKeyWriter().writeInt(row);
      batch.addRow(new long[] {1}, 0, blobs, false);
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    List<EncodedSegment> segments = batch.encodeRun(256 << 10, 4096);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    long runBytes = segments.stream().mapToLong(segment -> segment.content().length).sum();
    assertThat(runBytes).isGreaterThan((long) rowCount * blobs[0].length);
    assertThat(allocatedBytes).isLessThan(runBytes * 3 / 2);
  }
}
