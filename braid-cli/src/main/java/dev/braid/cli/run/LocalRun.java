package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.JobPlan;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Evaluates a job on one input with several threads. The output does not depend on their order. */
final class LocalRun {
  private final JobPlan plan;
  private final List<ViewRows> totals;
  private final SortedMap<Integer, InputSummary> summariesByChunk = new ConcurrentSkipListMap<>();

  LocalRun(JobPlan plan) {
    this.plan = plan;
    totals = plan.views().stream().map(ViewRows::new).toList();
  }

  /** Consumes all chunks. The cause of the exception is the first failure of any thread. */
  void evaluateInput(ChunkReader chunks, int threadCount)
      throws InterruptedException, ExecutionException {
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      CompletionService<Boolean> completions = new ExecutorCompletionService<>(threads);
      for (int index = 0; index < threadCount; index++) {
        var unused =
            completions.submit(
                () -> {
                  evaluateChunks(chunks);
                  return true;
                });
      }
      for (int index = 0; index < threadCount; index++) {
        completions.take().get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  void printResults(PrintWriter output, PrintWriter errors) {
    totals.forEach(rows -> rows.printRows(output));
    output.flush();
    InputSummary summary = new InputSummary();
    summariesByChunk.values().forEach(summary::appendSummary);
    summary.printReport(errors);
  }

  private void evaluateChunks(ChunkReader chunks) throws IOException {
    ChunkEvaluator evaluator = new ChunkEvaluator(plan, totals);
    ByteWriter chunk = new ByteWriter();
    int index;
    while (!Thread.interrupted() && (index = chunks.readChunk(chunk)) != ChunkReader.END_OF_INPUT) {
      summariesByChunk.put(index, evaluator.evaluateChunk(chunk.getArray(), chunk.size()));
    }
    evaluator.flushRows(0);
  }
}
