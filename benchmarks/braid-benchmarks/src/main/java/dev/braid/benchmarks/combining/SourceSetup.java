package dev.braid.benchmarks.combining;

import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.source.ChunkDecoder;
import dev.braid.core.source.DeltaBatch;
import dev.braid.core.task.TaskSettings;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;

/**
 * One way to run the sources of the Pollenfeed job.
 *
 * @param flushRecordCount the records of one batch; 1 turns combining off
 */
record SourceSetup(
    String name, Parallelism parallelism, HotKeyPolicy policy, int flushRecordCount) {
  static final JobPlan PLAN = SourceJob.MAIN.compilePlan();

  /** Returns a source's batches for all of {@code records} but the first block. */
  List<DeltaBatch> buildBatches(int partition, RecordBatch records) {
    LongSortedSet cuts = new LongRBTreeSet(new long[] {records.toOffset()});
    long firstOffset = policy.blockSize();
    for (long cut = firstOffset + flushRecordCount; cut < records.toOffset(); ) {
      cuts.add(cut);
      cut += flushRecordCount;
    }
    return new ChunkDecoder(createTopology(), partition, TaskSettings.DEFAULT.maxBatchDeltas())
        .decodeChunk(List.of(records), firstOffset, cuts)
        .batches();
  }

  JobTopology createTopology() {
    return new JobTopology(
        1, name, name, PLAN, parallelism, policy, new InputTopic("", List.of()), List.of());
  }
}
