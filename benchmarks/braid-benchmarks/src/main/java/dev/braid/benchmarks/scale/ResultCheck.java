package dev.braid.benchmarks.scale;

import dev.braid.cli.load.IdentifierFormat;
import dev.braid.cli.pollenfeed.ExpectedRows;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PartitionShare;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.cli.pollenfeed.Violations;
import java.io.PrintWriter;
import java.util.List;

/** Compares a job's result topics with its input, whose sellers are below {@code sellerLimit}. */
record ResultCheck(String kafka, String jobName, int sellerLimit, PartitionShare share) {
  /** Runs while the topics are being read. */
  interface InputCounter {
    /** Counts the whole input, and returns no sooner than its last event is due. */
    void countInput(ExpectedRows expectedRows) throws InterruptedException;
  }

  /** Prints the outcome, and returns whether every row is exact. */
  boolean verifyTopics(InputCounter counter, RowListener listener, PrintWriter output)
      throws InterruptedException {
    ExpectedRows expectedRows = new ExpectedRows(sellerLimit, IdentifierFormat.PREFIXED);
    try (ResultVerifier verifier =
        new ResultVerifier(
            kafka, JobInstance.ofName(jobName), expectedRows, new Violations(), listener, share)) {
      counter.countInput(expectedRows);
      Verification verification = verifier.verifyResults(List.of());
      output.printf(
          "%d events, %d keys, %d rows, %d violations %s%n",
          verification.eventCount(),
          verification.keyCount(),
          verification.topicRowCount(),
          verification.violationCount(),
          verification.examples());
      return verification.isExact();
    }
  }
}
