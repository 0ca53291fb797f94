package dev.braid.blackbox.scenario;

import dev.braid.blackbox.history.KeyPath;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.record.JobClient;
import dev.braid.blackbox.record.RecorderClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Scenarios in which single tasks fail. */
final class TaskScenarios {
  private static final long HOLD_MILLIS = 20_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Every task with progress has a checkpoint after this time. */
  private static final long FIRST_CHECKPOINT_MILLIS = 60_000;

  /** Rows that were in transit at a fault have arrived after this time. */
  private static final long TRANSIT_MILLIS = 2000;

  private static final List<String> STATEFUL_KINDS = List.of("source", "partial", "aggregate");
  private static final FileTime UNREAD_TIME = FileTime.fromMillis(0);

  private static final Duration FIRST_BACKUP_TIMEOUT = Duration.ofMinutes(4);

  private TaskScenarios() {}

  /** IsolationChecker requires each event of the other partitions. */
  static void holdSource(LocalRun run) throws Exception {
    holdFirstTask(run, "source", HOLD_MILLIS);
  }

  static void holdFirstTask(LocalRun run, String kind, long holdMillis) throws Exception {
    String task = run.getInjector().getTasks(kind).get(0).id();
    Interval hold = createHoldInterval(holdMillis);
    run.getInjector().restartTask(task, holdMillis);
    run.addHistoryCheck(
        history -> {
          long keyCount = hold.findTopicRows(history).map(Observation::key).distinct().count();
          run.checkFigure(keyCount > 0, keyCount + " keys advanced while " + task + " was down");
        });
  }

  static void holdPartialAndRestartOwner(LocalRun run) throws Exception {
    KeyPath path = findSplitKey(run.recorder.getJobClient());
    String partial = path.partials().get(0);
    Interval hold = createHoldInterval(HOLD_MILLIS / 2);
    run.getInjector()
        .recordFault(
            "hold " + partial,
            List.of(),
            List.of(partial),
            false,
            () -> {
              run.checkFigure(
                  run.recorder.getJobClient().restartTask(partial, HOLD_MILLIS),
                  partial + " must be held");
              Thread.sleep(HOLD_MILLIS / 2);
              run.getInjector().restartTask(path.owner(), 0);
              Thread.sleep(HOLD_MILLIS / 2);
            });
    run.addHistoryCheck(
        history -> {
          long rowCount =
              hold.findTopicRows(history).filter(row -> row.key().equals(path.key())).count();
          run.checkFigure(
              rowCount > 0, "its hot key advanced " + rowCount + " times while it was down");
        });
  }

  /** Finds the objects that a recovery reads by their access times, which noatime disables. */
  static void traceRecoveryReads(LocalRun run) throws Exception {
    Thread.sleep(FIRST_CHECKPOINT_MILLIS);
    Path storageDirectory = run.cluster.getStorageDirectory();
    for (String kind : STATEFUL_KINDS) {
      Task task = run.getInjector().getTasks(kind).get(0);
      long startMillis = System.currentTimeMillis();
      List<Path> objects = listFiles(storageDirectory.resolve("jobs"));
      for (Path object : objects) {
        resetAccessTime(object);
      }
      run.getInjector().restartTask(task.id(), 0);
      Thread.sleep(TRANSIT_MILLIS);
      run.getInjector().waitForRecovery();
      List<Path> readObjects = objects.stream().filter(TaskScenarios::wasRead).toList();
      List<Path> foreignObjects =
          readObjects.stream()
              .filter(object -> !object.startsWith(storageDirectory.resolve(task.storagePrefix())))
              .filter(object -> !wasBackedUpSince(storageDirectory, object, startMillis))
              .toList();
      run.checkFigure(
          !readObjects.isEmpty() && foreignObjects.isEmpty(),
          "the recovery of %s read %d of %d objects; of other tasks: %s"
              .formatted(task.id(), readObjects.size(), objects.size(), foreignObjects));
    }
  }

  /** Each task must fall back to its previous checkpoint, and still be exact. */
  static void corruptNewestCheckpoints(LocalRun run) throws Exception {
    Bursts.runWithBursts(
        run,
        () -> {
          for (String kind : STATEFUL_KINDS) {
            Thread.sleep(10_000);
            Task task = run.getInjector().getTasks(kind).get(0);
            run.getInjector()
                .recordFault(
                    "corrupt " + task.id(),
                    List.of(),
                    List.of(task.id()),
                    false,
                    () -> corruptCheckpoints(run, task, 1, /* corruptsBackup= */ false));
            run.getInjector().waitForRecovery();
          }
        });
  }

  /**
   * A task of each kind loses all its checkpoints, and replays from its backup without a repair.
   */
  static void restoreBackups(LocalRun run) throws Exception {
    Thread.sleep(FIRST_CHECKPOINT_MILLIS);
    for (String kind : STATEFUL_KINDS) {
      Task task = run.getInjector().getTasks(kind).get(0);
      Path manifest = getBackupDirectory(run, task).resolve("manifest");
      run.checkFigure(
          RecorderClock.waitUntil(FIRST_BACKUP_TIMEOUT, () -> Files.exists(manifest)),
          task.id() + " has a backup");
      Thread.sleep(FIRST_CHECKPOINT_MILLIS);
      run.getInjector()
          .recordFault(
              "restore " + task.id(),
              List.of(),
              List.of(task.id()),
              false,
              () -> {
                corruptCheckpoints(run, task, Integer.MAX_VALUE, /* corruptsBackup= */ false);
                run.getInjector().waitForRecovery();
              });
    }
  }

  private static Path getBackupDirectory(LocalRun run, Task task) {
    return run.cluster
        .getStorageDirectory()
        .resolve(task.storagePrefix().replaceFirst("jobs/", "backups/"));
  }

  /** The first and the last task of each kind lose all their checkpoints and their backups. */
  static void rebuildTasks(LocalRun run) throws Exception {
    Thread.sleep(FIRST_CHECKPOINT_MILLIS);
    for (String kind : STATEFUL_KINDS) {
      List<Task> tasks = run.getInjector().getTasks(kind);
      for (Task task : List.of(tasks.get(0), tasks.get(tasks.size() - 1))) {
        run.getInjector()
            .recordFault(
                "rebuild " + task.id(),
                List.of(),
                List.of(task.id()),
                false,
                () -> rebuildTask(run, task));
        Thread.sleep(2 * TRANSIT_MILLIS);
      }
    }
    run.getInjector().killNodes(run.cluster.getNodes(), true, () -> {});
  }

  private static void rebuildTask(LocalRun run, Task task) throws Exception {
    JobClient job = run.recorder.getJobClient();
    corruptCheckpoints(run, task, Integer.MAX_VALUE, /* corruptsBackup= */ true);
    run.checkFigure(
        RecorderClock.waitUntil(TIMEOUT, () -> job.hasState("failed")), task.id() + " must fail");
    long startMillis = RecorderClock.getMillis();
    RecorderClock.waitUntil(TIMEOUT, () -> job.repairJob() || job.hasState("running"));
    run.getInjector().waitForRecovery();
    run.findings.addFigure(
        "it ran " + (RecorderClock.getMillis() - startMillis) + " ms after the repair");
  }

  private static void corruptCheckpoints(
      LocalRun run, Task task, int maxCount, boolean corruptsBackup) throws Exception {
    if (!run.recorder.getJobClient().restartTask(task.id(), 2 * TRANSIT_MILLIS)) {
      throw new IOException("The restart of " + task.id() + " was not confirmed");
    }
    Thread.sleep(TRANSIT_MILLIS);
    List<Path> checkpoints =
        listFiles(run.cluster.getStorageDirectory().resolve(task.storagePrefix())).stream()
            .filter(file -> file.toString().endsWith(".checkpoint"))
            .sorted()
            .toList();
    if (corruptsBackup) {
      Path directory = getBackupDirectory(run, task);
      Files.write(Files.createDirectories(directory).resolve("manifest"), new byte[100]);
    }
    int corruptCount = Math.min(maxCount, checkpoints.size());
    for (Path file : checkpoints.subList(checkpoints.size() - corruptCount, checkpoints.size())) {
      byte[] bytes = Files.readAllBytes(file);
      for (int index = 0; index < bytes.length; index += 16) {
        bytes[index] ^= 1;
      }
      Files.write(file, bytes);
    }
    run.checkFigure(
        corruptCount > 0,
        "corrupted the newest %d of %d checkpoints of %s"
            .formatted(corruptCount, checkpoints.size(), task.id()));
    Thread.sleep(TRANSIT_MILLIS);
  }

  /** A periodic backup of another task also reads that task's objects. */
  private static boolean wasBackedUpSince(Path storageDirectory, Path object, long startMillis) {
    Path copy =
        storageDirectory
            .resolve("backups")
            .resolve(storageDirectory.resolve("jobs").relativize(object));
    return copy.toFile().lastModified() >= startMillis - TRANSIT_MILLIS;
  }

  private static Interval createHoldInterval(long holdMillis) {
    long nowMillis = RecorderClock.getMillis();
    return new Interval((nowMillis + TRANSIT_MILLIS) * 1000, (nowMillis + holdMillis) * 1000);
  }

  private static KeyPath findSplitKey(JobClient job) throws Exception {
    List<KeyPath> paths = new ArrayList<>();
    RecorderClock.waitUntil(
        TIMEOUT,
        () -> {
          String key =
              job.getStatus().map(status -> status.at("/hot_keys/0/key").asText()).orElse("");
          return job.getPath(key)
              .filter(path -> !path.partials().isEmpty())
              .map(paths::add)
              .isPresent();
        });
    return paths.stream()
        .findAny()
        .orElseThrow(() -> new IOException("No key was split in a minute"));
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static void resetAccessTime(Path file) throws IOException {
    Files.getFileAttributeView(file, BasicFileAttributeView.class)
        .setTimes(null, UNREAD_TIME, null);
  }

  private static boolean wasRead(Path file) {
    try {
      return Files.exists(file) && !Files.getAttribute(file, "lastAccessTime").equals(UNREAD_TIME);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
