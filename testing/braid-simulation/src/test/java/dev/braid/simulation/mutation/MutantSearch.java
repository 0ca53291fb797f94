package dev.braid.simulation.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The main class of a JVM that has mutated classes first on its class path. It searches for a trial
 * that fails.
 */
final class MutantSearch {
  /** Most mutations fail one of these seeds, which together cost about as much as all scripts. */
  private static final long EARLY_SEED_COUNT = 100;

  private MutantSearch() {}

  /**
   * Takes the output file, the number of seeds and the hint. The file gets the failed trial's name,
   * then its failure, or stays empty.
   */
  public static void main(String[] arguments) throws IOException {
    Path outputFile = Path.of(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    long earlySeedCount = Math.min(seedCount, EARLY_SEED_COUNT);
    boolean isCaught =
        runTrials(Trial.findTrial(arguments[2]).stream().toList(), outputFile)
            || runTrials(listSeeds(1, earlySeedCount), outputFile)
            || runTrials(Trial.listScripts(), outputFile)
            || runTrials(listSeeds(earlySeedCount + 1, seedCount), outputFile);
    if (!isCaught) {
      Files.write(outputFile, List.of());
    }
  }

  private static boolean runTrials(List<Trial> trials, Path outputFile) throws IOException {
    for (Trial trial : trials) {
      Optional<AssertionError> failure = trial.findFailure();
      if (failure.isPresent()) {
        String message = String.valueOf(failure.get().getMessage()).strip().replaceAll("\\s+", " ");
        Files.write(outputFile, List.of(trial.getName(), message));
        return true;
      }
    }
    return false;
  }

  private static List<Trial> listSeeds(long firstSeed, long lastSeed) {
    return LongStream.rangeClosed(firstSeed, lastSeed).<Trial>mapToObj(Trial.Seed::new).toList();
  }
}
