package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateCodec;
import dev.braid.core.placement.StateDraft;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifiedObjectStoreTest {
  private static final ClusterState STATE = createState(7);

  private ClusterState knownState = STATE;
  private Path root;
  private BlockingObjectStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    root = Files.createDirectory(directory.resolve("storage"));
    store = new VerifiedObjectStore(() -> new DirectoryObjectStore(root), () -> knownState);
  }

  @Test
  void emptyMountPointIsAnOutageUntilTheStoreIsMounted() throws IOException {
    assertOutage("does not exist");
    assertThat(root).isEmptyDirectory();

    replaceRoot("mount-point");
    writeState(STATE);

    assertThat(store.list("jobs/")).isEmpty();
  }

  @Test
  void storeThatReturnsAsAnotherDirectoryIsUsedAgain() throws IOException {
    writeState(STATE);
    store.put("jobs/a", new byte[1]);
    replaceRoot("first-mount");
    assertOutage("does not exist");

    replaceRoot("mount-point");
    writeState(STATE);
    store.put("jobs/b", new byte[1]);

    assertThat(root.resolve("jobs/b")).exists();
  }

  @Test
  void storeOfAnotherClusterIsAnOutage() throws IOException {
    writeState(createState(9));

    assertOutage("belongs to another cluster");
  }

  @Test
  void outdatedCopyIsAnOutage() throws IOException {
    writeState(STATE);
    knownState = STATE.applyChange(new StateDraft(STATE).createChange());

    assertOutage("is an outdated copy");
  }

  @Test
  void nodeWithoutAClusterMayUseAnEmptyStore() throws IOException {
    knownState = ClusterState.EMPTY;

    assertThat(store.get("cluster/state")).isEmpty();
  }

  @Test
  void concurrentFirstRequestsShareOneVerification() throws Exception {
    writeState(STATE);
    AtomicInteger verificationCount = new AtomicInteger();
    BlockingObjectStore slowStore =
        new VerifiedObjectStore(
            () -> new DirectoryObjectStore(root),
            () -> {
              verificationCount.incrementAndGet();
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
              return STATE;
            });
    Callable<Boolean> request = () -> slowStore.list("jobs/").isEmpty();

    ExecutorService threads = Executors.newFixedThreadPool(8);
    for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(8, request))) {
      assertThat(result.get()).isTrue();
    }
    threads.shutdown();

    assertThat(verificationCount).hasValue(1);
  }

  private void assertOutage(String cause) {
    assertThatIOException().isThrownBy(() -> store.list("jobs/")).withMessageContaining(cause);
    assertThatIOException().isThrownBy(() -> store.put("jobs/a", new byte[1]));
  }

  private void replaceRoot(String movedName) throws IOException {
    Files.move(root, root.resolveSibling(movedName));
    Files.createDirectory(root);
    assertThatIOException().isThrownBy(() -> store.list("jobs/")).withMessageContaining("replaced");
  }

  private void writeState(ClusterState state) throws IOException {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(StateCodec.FORMAT_VERSION);
    writer.writeLong(state.getVersion());
    StateCodec.writeChange(writer, state.createSnapshot());
    new DirectoryObjectStore(root).put("cluster/state", writer.toByteArray());
  }

  private static ClusterState createState(long clusterId) {
    StateDraft draft = new StateDraft(ClusterState.EMPTY);
    draft.createCluster(clusterId, 1);
    return ClusterState.EMPTY.applyChange(draft.createChange());
  }
}
