package dev.braid.benchmarks.scale;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code braid-scale submit}. */
@Command(
    name = "submit",
    description = "Submits the main job, and times its start.",
    showDefaultValues = true,
    sortOptions = false)
final class SubmitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private ScaleJob job;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    job.submitJob(input, spec.commandLine().getOut());
    return 0;
  }
}
