package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.SeedExchange.Round;
import dev.braid.benchmarks.scale.SeedExchange.Target;
import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.View;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;

/**
 * Starts the main job with large state. The seeders write each owner's first checkpoint before the
 * job starts. The owners in chosen racks then get further rows, and restart on their workers.
 */
final class SeededStart {
  private final ScaleJob job;
  private final BraidClient client;
  private final SeedExchange exchange;
  private final int seederCount;
  private final PrintWriter output;
  private final long startMillis = System.currentTimeMillis();

  /** By task id, the last epoch of each enlarged owner that lacks the further rows. */
  private final Map<String, Integer> outdatedEpochs = new ConcurrentHashMap<>();

  private int roundCount;

  SeededStart(ScaleJob job, SeedExchange exchange, int seederCount, PrintWriter output) {
    this.job = job;
    this.client = job.createClient();
    this.exchange = exchange;
    this.seederCount = seederCount;
    this.output = output;
  }

  /** Returns once every owner has its state on its worker. */
  void startJob(InputOptions input, double megabytes, Map<String, Double> megabytesByRack)
      throws InterruptedException, ExecutionException {
    int rowCount = SeededRows.countRows(megabytes);
    Map<String, Integer> rowCountsByRack = new HashMap<>();
    megabytesByRack.forEach((rack, size) -> rowCountsByRack.put(rack, SeededRows.countRows(size)));
    List<Target> enlargedOwners;
    Map<String, String> racksByWorker;
    try {
      job.createJob(input);
      printStep("the job is stored");
      racksByWorker = job.listRacksByWorker();
      if (!racksByWorker.values().containsAll(rowCountsByRack.keySet())) {
        throw new CommandException(
            "--rack-state-mb has a rack without workers: " + rowCountsByRack.keySet());
      }
      runRound(listOwners(rowCount));
      job.submitJob(input, output);
      enlargedOwners =
          rowCountsByRack.isEmpty()
              ? List.of()
              : listEnlargedOwners(rowCount, rowCountsByRack, racksByWorker);
      runRound(enlargedOwners);
    } finally {
      exchange.publishRound(roundCount, Round.END);
    }
    enlargedOwners.parallelStream().map(SeededStart::formatOwner).forEach(this::restartOwner);
    Map<String, TaskInfo> owners = waitForRestore();
    printStep("all state is local");
    listOwners(rowCount).forEach(target -> checkStateBytes(target, owners));
    enlargedOwners.forEach(target -> checkStateBytes(target, owners));
    Map<String, Long> bytesByRack = new TreeMap<>();
    for (TaskInfo owner : owners.values()) {
      bytesByRack.merge(
          racksByWorker.getOrDefault(owner.worker(), "none"), owner.restoredBytes(), Long::sum);
    }
    output.println("restored bytes by rack: " + bytesByRack);
  }

  private List<Target> listOwners(int rowCount) {
    List<Target> targets = new ArrayList<>();
    for (View view : View.values()) {
      for (int owner = 0; owner < job.getOwnerCount(); owner++) {
        targets.add(new Target(view, owner, 0, rowCount));
      }
    }
    return targets;
  }

  private List<Target> listEnlargedOwners(
      int rowCount, Map<String, Integer> rowCountsByRack, Map<String, String> racksByWorker) {
    TaskLayout layout = new TaskLayout(client.listTasks(job.name));
    List<Target> targets = new ArrayList<>();
    for (Target base : listOwners(rowCount)) {
      String rack = racksByWorker.get(layout.getTask(formatOwner(base)).worker());
      int toRow = rowCountsByRack.getOrDefault(rack, 0);
      if (toRow > rowCount) {
        targets.add(new Target(base.view(), base.owner(), rowCount, toRow));
      }
    }
    return targets;
  }

  private void restartOwner(String id) {
    job.waitUntil(
        id + " restarts",
        () -> {
          outdatedEpochs.put(id, client.restartTask(job.name, id, Duration.ZERO));
          return true;
        });
  }

  private void runRound(List<Target> targets) {
    if (targets.isEmpty()) {
      return;
    }
    String description = client.getDefinition(job.name, null).path("description").asText();
    int roundIndex = roundCount++;
    exchange.publishRound(roundIndex, new Round(description, targets));
    long writtenBytes = exchange.waitForSeeders(roundIndex, seederCount);
    printStep(
        String.format(
            Locale.ROOT, "%d owners are seeded with %.1f MB", targets.size(), writtenBytes / 1e6));
  }

  /** A listing of a large job lacks the metrics of some workers, so several are merged. */
  private Map<String, TaskInfo> waitForRestore() {
    Map<String, TaskInfo> owners = new HashMap<>();
    job.waitUntil(
        "all state is local",
        () -> {
          client.listTasks(job.name).stream()
              .filter(task -> task.kind().equals("aggregate") && task.isRunning())
              .filter(task -> task.epoch() > outdatedEpochs.getOrDefault(task.id(), 0))
              .filter(TaskInfo::isStateLocal)
              .forEach(task -> owners.put(task.id(), task));
          return owners.size() == View.values().length * job.getOwnerCount();
        });
    return owners;
  }

  /** An owner that has written a checkpoint of its own meanwhile would lack the seeded rows. */
  private static void checkStateBytes(Target target, Map<String, TaskInfo> owners) {
    TaskInfo owner = owners.get(formatOwner(target));
    long stateBytes = owner == null ? 0 : owner.metrics().getOrDefault("state_bytes", 0L);
    long minBytes = (long) target.toRow() * SeededRows.ROW_BYTES * 9 / 10;
    if (stateBytes < minBytes) {
      throw new CommandException(
          "%s has %d bytes of state, but its %d seeded rows take at least %d"
              .formatted(formatOwner(target), stateBytes, target.toRow(), minBytes));
    }
  }

  private static String formatOwner(Target target) {
    return TaskLayout.formatOwner(target.view(), target.owner());
  }

  private void printStep(String step) {
    output.printf("%s after %d ms%n", step, System.currentTimeMillis() - startMillis);
  }
}
