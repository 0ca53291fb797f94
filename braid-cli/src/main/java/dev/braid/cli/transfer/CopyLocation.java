package dev.braid.cli.transfer;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Progress;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.transfer.CopyException;
import dev.braid.core.transfer.CopyIndex;
import dev.braid.core.transfer.CopyReader;
import dev.braid.core.transfer.CopyStore;
import dev.braid.core.transfer.CopyWriter;
import dev.braid.server.http.HttpServer;
import dev.braid.server.imports.ParallelActions;
import dev.braid.state.object.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store of a job's copy, which this process accesses with its own credentials. */
public final class CopyLocation implements CopyStore, AutoCloseable {
  private static final int THREAD_COUNT = 4;

  private interface StoreCall<T> {
    T callStore() throws IOException;
  }

  private final String uri;
  private final BlockingObjectStore store;

  private CopyLocation(String uri, BlockingObjectStore store) {
    this.uri = uri;
    this.store = store;
  }

  /** Returns whether an argument is meant as a URI, because no job can have that name. */
  public static boolean isLocation(String jobOrUri) {
    return jobOrUri.contains(":") || jobOrUri.contains("/");
  }

  /** With {@code createsDirectory}, a missing directory is created if its parent exists. */
  public static CopyLocation openLocation(String uri, boolean createsDirectory) {
    try {
      URI parsed = URI.create(uri);
      BlockingObjectStores.checkUri(parsed);
      if (createsDirectory
          && "file".equalsIgnoreCase(parsed.getScheme())
          && !Files.exists(Path.of(parsed))) {
        Files.createDirectory(Path.of(parsed));
      }
      return new CopyLocation(uri, BlockingObjectStores.openStore(parsed));
    } catch (IllegalArgumentException invalid) {
      throw new CommandException(String.valueOf(invalid.getMessage()), invalid);
    } catch (IOException e) {
      throw new CommandException("cannot create the directory of " + uri + ": " + e, e);
    }
  }

  /**
   * Refuses the store at {@code clusterUri}. The same URI can also name another service's bucket.
   */
  public void checkIsOutsideOf(@Nullable String clusterUri) {
    if (clusterUri != null
        && uri.replaceFirst("/+$", "").equals(clusterUri.replaceFirst("/+$", ""))
        && !list("cluster/").isEmpty()) {
      throw new CommandException(
          uri + " is the cluster's own store, so a copy there would not survive its loss");
    }
  }

  public CopyIndex readIndex() {
    byte[] content =
        get(CopyIndex.OBJECT_NAME)
            .orElseThrow(
                () ->
                    new CommandException(
                        uri
                            + " holds no complete copy of a job; `braid backup JOB --to` writes one"))
            .content();
    return translateFailure(() -> CopyIndex.decodeIndex(content));
  }

  /** Copies the job's present backups. See {@link CopyWriter#tryCopy}. */
  public CopyWriter.@Nullable Result tryCopy(
      JobObjects objects, boolean verifiesAll, Progress progress) {
    AtomicInteger taskCount = new AtomicInteger();
    CopyWriter.TaskMapper mapper =
        (tasks, function) -> {
          Map<TaskId, CopyWriter.TaskCopy> copies = new ConcurrentHashMap<>();
          ParallelActions.runActions(
              tasks,
              THREAD_COUNT,
              task -> {
                copies.put(task, function.apply(task));
                int count = taskCount.incrementAndGet();
                progress.maybePrint(() -> "Copied " + count + " tasks to " + uri);
              });
          return tasks.stream().map(task -> Objects.requireNonNull(copies.get(task))).toList();
        };
    return translateFailure(
            () ->
                Optional.ofNullable(
                    new CopyWriter(objects, this, mapper, verifiesAll, HttpServer.MAX_BODY_BYTES)
                        .tryCopy(System.currentTimeMillis())))
        .orElse(null);
  }

  /** Uploads the bases of the new job, and passes each damage of the copy to {@code onDamage}. */
  public void uploadCopy(
      CopyIndex index, JobObjects objects, Progress progress, Consumer<String> onDamage) {
    JobTopology job = objects.getTopology();
    // The job starts once it has all bases, so the schemas come first.
    if (Objects.requireNonNull(job.origin()).inheritsSchemas()) {
      index.schemasById().forEach(objects::putSchema);
    }
    CopyReader reader = new CopyReader(this, index, job);
    List<TaskId> tasks =
        job.listTasks().stream().filter(task -> task.kind() != TaskKind.SINK).toList();
    AtomicInteger taskCount = new AtomicInteger();
    ParallelActions.runActions(
        tasks,
        THREAD_COUNT,
        task -> {
          CopyReader.Base base =
              translateFailure(
                  () ->
                      reader.readBase(
                          task, (name, content) -> objects.putObject(task, name, content)));
          if (base.damage() != null) {
            onDamage.accept(base.damage());
          }
          objects.putBase(task, base.id(), base.content());
          int count = taskCount.incrementAndGet();
          progress.maybePrint(() -> "Uploaded %d of %d tasks".formatted(count, tasks.size()));
        });
  }

  @Override
  public Optional<ObjectStore.StoredObject> get(String name) {
    return retryCall(() -> store.get(name));
  }

  @Override
  public void put(String name, byte[] content) {
    var unused = retryCall(() -> store.put(name, content));
  }

  @Override
  public boolean compareAndSwap(String name, @Nullable String expectedTag, byte[] content) {
    return retryCall(() -> store.compareAndSwap(name, expectedTag, content)).isPresent();
  }

  @Override
  public List<ObjectStore.ObjectSummary> list(String prefix) {
    return retryCall(() -> store.list(prefix));
  }

  @Override
  public void delete(String name) {
    var unused =
        retryCall(
            () -> {
              store.delete(name);
              return name;
            });
  }

  @Override
  public void close() {
    store.close();
  }

  private <T> T retryCall(StoreCall<T> call) {
    Deadline deadline = new Deadline(Duration.ofSeconds(5));
    for (int attempt = 1; ; attempt++) {
      try {
        return call.callStore();
      } catch (IOException e) {
        // An attempt that has timed out has used up the deadline.
        if (!deadline.waitForRetry() && attempt >= 3) {
          throw new CommandException("cannot access " + uri + ": " + e.getMessage(), e);
        }
      }
    }
  }

  private <T> T translateFailure(Supplier<T> action) {
    try {
      return action.get();
    } catch (CopyException | PermanentFailureException failure) {
      throw new CommandException(uri + ": " + failure.getMessage(), failure);
    }
  }
}
