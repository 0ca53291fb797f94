package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.pollenfeed.View;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The objects through which {@code submit} hands out work to the seeders, one round at a time. A
 * request that fails is repeated until {@code timeout}.
 */
record SeedExchange(BlockingObjectStore store, String jobName, Duration timeout) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** An owner that gets the rows from {@code fromRow} to before {@code toRow}. */
  record Target(View view, int owner, int fromRow, int toRow) {}

  /** {@code jobDescription} is an encoded {@code JobDescription}. Without targets, seeders exit. */
  record Round(String jobDescription, List<Target> targets) {
    static final Round END = new Round("", List.of());
  }

  /** {@code failure} is empty after a success. */
  record Outcome(long writtenBytes, String failure) {}

  private interface Request<T> {
    Optional<T> sendRequest() throws IOException;
  }

  void publishRound(int roundIndex, Round round) {
    writeJson("round-" + roundIndex, round);
  }

  Round waitForRound(int roundIndex) {
    return waitForJson("round-" + roundIndex, Round.class);
  }

  void publishOutcome(int roundIndex, int seederIndex, Outcome outcome) {
    writeJson(formatOutcomeName(roundIndex, seederIndex), outcome);
  }

  /** Returns the bytes that all seeders have written, or throws if one has failed. */
  long waitForSeeders(int roundIndex, int seederCount) {
    return IntStream.range(0, seederCount)
        .mapToLong(
            seederIndex -> {
              Outcome outcome =
                  waitForJson(formatOutcomeName(roundIndex, seederIndex), Outcome.class);
              if (!outcome.failure().isEmpty()) {
                throw new CommandException(
                    "seeder " + seederIndex + " has failed: " + outcome.failure());
              }
              return outcome.writtenBytes();
            })
        .sum();
  }

  void putObject(String name, byte[] content) {
    var unused = repeatRequest("PUT " + name, () -> Optional.of(store.put(name, content)));
  }

  private static String formatOutcomeName(int roundIndex, int seederIndex) {
    return "outcome-" + roundIndex + "-" + seederIndex;
  }

  private String getFullName(String name) {
    return "seeding/" + jobName + "/" + name;
  }

  private void writeJson(String name, Object value) {
    try {
      putObject(getFullName(name), MAPPER.writeValueAsBytes(value));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private <T> T waitForJson(String name, Class<T> type) {
    String fullName = getFullName(name);
    StoredObject object = repeatRequest("GET " + fullName, () -> store.get(fullName));
    try {
      return MAPPER.readValue(object.content(), type);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private <T> T repeatRequest(String description, Request<T> request) {
    Deadline deadline = new Deadline(timeout);
    String cause;
    do {
      try {
        Optional<T> result = request.sendRequest();
        if (result.isPresent()) {
          return result.get();
        }
        cause = "the object does not exist";
      } catch (IOException failure) {
        cause = failure.toString();
      }
    } while (deadline.waitForRetry(POLL_INTERVAL));
    throw new CommandException(description + " has timed out after " + timeout + ": " + cause);
  }
}
