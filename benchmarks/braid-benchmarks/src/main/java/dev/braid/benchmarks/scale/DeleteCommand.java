package dev.braid.benchmarks.scale;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code braid-scale delete}. */
@Command(
    name = "delete",
    description = "Deletes the job, its state and its result topics.",
    showDefaultValues = true,
    sortOptions = false)
final class DeleteCommand implements Callable<Integer> {
  @Mixin private InputOptions input;
  @Mixin private ScaleJob job;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    job.deleteJob(input);
    return 0;
  }
}
