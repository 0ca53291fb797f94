package dev.braid.cli.run;

import java.io.IOException;

/** The input of a run, in numbered chunks. Several threads share it. */
interface RunInput {
  /** Takes the outcome of the chunk with {@code chunkIndex}. The indexes count from zero. */
  interface SummaryConsumer {
    void addSummary(long chunkIndex, InputSummary summary);
  }

  /** Evaluates chunks until none is left, or until the calling thread is interrupted. */
  void evaluateChunks(ChunkEvaluator evaluator, SummaryConsumer summaries) throws IOException;
}
