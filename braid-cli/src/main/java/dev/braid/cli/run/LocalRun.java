package dev.braid.cli.run;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.EpochUnitCheck;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Evaluates a job on one input with several threads. The output does not depend on their order. */
final class LocalRun implements Closeable {
  private final JobPlan plan;
  private final List<ViewTotals> totals;
  private final List<RankingPrinter> rankings;
  private final InputSummary summary;
  private final EpochUnitCheck epochUnits = new EpochUnitCheck();

  /** The summaries of chunks that have completed before an earlier one, by index. */
  private final Map<Long, InputSummary> waitingSummaries = new HashMap<>();

  private long nextChunkIndex;

  /** The views and the rankings each spill their rows beyond {@code memoryBytes}. */
  LocalRun(JobPlan plan, long memoryBytes) {
    this.plan = plan;
    summary = new InputSummary(plan.views().size());
    totals =
        plan.views().stream()
            .map(view -> new ViewTotals(view, memoryBytes / plan.views().size()))
            .toList();
    rankings =
        plan.rankings().stream()
            .map(
                each ->
                    new RankingPrinter(
                        each,
                        plan.views().get(plan.findViewIndex(each.view())),
                        memoryBytes / plan.rankings().size()))
            .toList();
  }

  /** Consumes all chunks. The cause of the exception is the first failure of any thread. */
  void evaluateInput(RunInput chunks, int threadCount)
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

  /** Returns the reason to print no rows, if the input shows that times were misread. */
  Optional<String> findRefusal() {
    return epochUnits.findConflict();
  }

  void printResults(PrintWriter output, PrintWriter errors) throws IOException {
    try {
      for (ViewTotals rows : totals) {
        rows.printRows(output, rankings);
      }
      for (RankingPrinter ranking : rankings) {
        ranking.printRows(output);
      }
    } catch (UncheckedIOException spillFailure) {
      throw spillFailure.getCause();
    }
    output.flush();
    summary.printReport(plan, errors);
  }

  /** Returns whether the input had records, and every view has rejected all of them. */
  boolean hasRejectedEverything() {
    return summary.hasRejectedEverything();
  }

  @Override
  public void close() throws IOException {
    for (ViewTotals rows : totals) {
      rows.close();
    }
    for (RankingPrinter ranking : rankings) {
      ranking.close();
    }
  }

  private void evaluateChunks(RunInput chunks) throws IOException {
    ChunkEvaluator evaluator = new ChunkEvaluator(plan, totals);
    try {
      chunks.evaluateChunks(evaluator, this::addSummary);
      evaluator.flushRows();
      synchronized (this) {
        evaluator.collectEpochCounts(epochUnits);
      }
    } catch (UncheckedIOException spillFailure) {
      throw spillFailure.getCause();
    }
  }

  private synchronized void addSummary(long chunkIndex, InputSummary chunkSummary) {
    waitingSummaries.put(chunkIndex, chunkSummary);
    InputSummary next;
    while ((next = waitingSummaries.remove(nextChunkIndex)) != null) {
      summary.appendSummary(next);
      nextChunkIndex++;
    }
  }
}
