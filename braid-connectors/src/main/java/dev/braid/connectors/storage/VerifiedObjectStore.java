package dev.braid.connectors.storage;

import dev.braid.core.coordinator.store.StoreOrigin;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.warmup.WarmUp;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's store, which is unavailable until it has shown the state of the node's cluster. So an
 * empty mount point, or a bucket of the same name at another endpoint, never passes for a store
 * without checkpoints. A directory that replaces the verified one is verified in the same way.
 */
public final class VerifiedObjectStore implements BlockingObjectStore {
  private interface Request<T> {
    T sendTo(BlockingObjectStore store) throws IOException;
  }

  private record Candidate(BlockingObjectStore store, AtomicBoolean isVerified) {}

  /** A verification that hangs on its connection delays the others no longer than this. */
  private static final long VERIFICATION_WAIT_MILLIS = 2_000;

  private final Lock verificationLock = new ReentrantLock();
  private final Supplier<BlockingObjectStore> storeOpener;
  private final Supplier<ClusterState> knownState;
  private final AtomicReference<Candidate> current;

  /**
   * @param knownState is called on any thread. While it is empty, as when a coordinator starts,
   *     there is nothing to verify.
   */
  public VerifiedObjectStore(
      Supplier<BlockingObjectStore> storeOpener, Supplier<ClusterState> knownState) {
    this.storeOpener = storeOpener;
    this.knownState = knownState;
    current = new AtomicReference<>(openCandidate());
  }

  @Override
  public Optional<StoredObject> get(String name) throws IOException {
    return sendRequest(store -> store.get(name));
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) throws IOException {
    return sendRequest(store -> store.getRange(name, offset, length));
  }

  @Override
  public String put(String name, byte[] content) throws IOException {
    return sendRequest(store -> store.put(name, content));
  }

  @Override
  public Optional<String> compareAndSwap(String name, @Nullable String expectedTag, byte[] content)
      throws IOException {
    return sendRequest(store -> store.compareAndSwap(name, expectedTag, content));
  }

  @Override
  public List<ObjectSummary> list(String prefix) throws IOException {
    return sendRequest(store -> store.list(prefix));
  }

  @Override
  public List<ObjectSummary> listAfter(String prefix, String startAfter) throws IOException {
    return sendRequest(store -> store.listAfter(prefix, startAfter));
  }

  @Override
  public boolean copy(String source, String target) throws IOException {
    return sendRequest(store -> store.copy(source, target));
  }

  @Override
  public void delete(String name) throws IOException {
    sendRequest(
        store -> {
          store.delete(name);
          return name;
        });
  }

  @Override
  public void warmUp() {
    getCandidate().store().warmUp();
  }

  @Override
  public Optional<WarmUp> createReadWarmUp() {
    return getCandidate().store().createReadWarmUp();
  }

  @Override
  public void close() {
    getCandidate().store().close();
  }

  private Candidate getCandidate() {
    return Objects.requireNonNull(current.get());
  }

  private Candidate openCandidate() {
    return new Candidate(storeOpener.get(), new AtomicBoolean());
  }

  private <T> T sendRequest(Request<T> request) throws IOException {
    Candidate candidate = getCandidate();
    try {
      if (!candidate.isVerified().get()) {
        verifyOriginOnce(candidate);
      }
      return request.sendTo(candidate.store());
    } catch (ReplacedDirectoryException replaced) {
      current.compareAndSet(candidate, openCandidate());
      throw replaced;
    }
  }

  /** Concurrent requests share one read, because reads delay the coordinators' writes in MinIO. */
  private void verifyOriginOnce(Candidate candidate) throws IOException {
    boolean isLocked = false;
    try {
      isLocked = verificationLock.tryLock(VERIFICATION_WAIT_MILLIS, TimeUnit.MILLISECONDS);
      if (!candidate.isVerified().get()) {
        verifyOrigin(candidate);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "interrupted while waiting for a read of " + StoreOrigin.OBJECT_NAME);
    } finally {
      if (isLocked) {
        verificationLock.unlock();
      }
    }
  }

  private void verifyOrigin(Candidate candidate) throws IOException {
    ClusterState state = knownState.get();
    if (state.getVersion() == 0) {
      return;
    }
    Optional<String> mismatch =
        StoreOrigin.findMismatch(
            candidate.store().getRange(StoreOrigin.OBJECT_NAME, 0, StoreOrigin.PREFIX_BYTES),
            state);
    if (mismatch.isPresent()) {
      throw new IOException(
          "--storage does not lead to this cluster's store, or that is not mounted: "
              + mismatch.get());
    }
    candidate.isVerified().set(true);
  }
}
