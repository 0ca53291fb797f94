package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.StoreSpecification;
import dev.braid.state.format.EncodedSegment;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.RowBatch;
import dev.braid.state.table.Blobs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentCacheTest {
  @Test
  void backgroundReadDoesNotWaitForAllQueuedLookups() {
    TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
    TestLoop loop = worker.loop;
    StoreContext context =
        new StoreContext(
            new StoreEnvironment(worker.objects, loop, loop.random, loop, worker.resources),
            new StoreSpecification(TestWorker.PREFIX, 1, worker.merger, TestTask.RESIDENT_WIDTH),
            () -> {});
    RowBatch rows = new RowBatch(worker.merger, 1, 16);
    rows.addRow(new long[TestTask.WIDTH], 0, Blobs.NONE, false);
    EncodedSegment encoded = rows.encodeRun(2048, 128).get(0);
    Segment segment = new Segment(encoded.describeAt(new ObjectName(1, 1, 1), 0), context);
    SegmentCache cache = new SegmentCache(context);
    cache.writeSegment(segment, encoded.content(), () -> {});
    loop.runFor(TestLoop.SECOND);
    List<LookupPriority> hits = new ArrayList<>();

    for (int index = 0; index <= 20_000; index++) {
      LookupPriority priority = index < 20_000 ? LookupPriority.ACTIVE : LookupPriority.BACKGROUND;
      cache.readRange(
          segment,
          SegmentRange.ofContent(segment.descriptor),
          priority,
          content -> hits.add(priority),
          () -> {});
    }
    for (int step = 0; step < 1000; step++) {
      cache.submitReads();
      loop.runFor(TestLoop.SECOND);
    }

    assertThat(hits.size()).isEqualTo(20_001);
    assertThat(hits.indexOf(LookupPriority.BACKGROUND)).isLessThan(1000);
  }
}
