package dev.braid.connectors.storage;

import dev.braid.base.runtime.Callback;
import dev.braid.core.warmup.WarmUp;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of a node's event loops on bounded pools of threads, one pool for each {@link
 * RequestClass}. Every request has a timeout.
 */
public final class ObjectStorePool implements AutoCloseable {
  /** Is told of every completed request, on any thread. */
  public interface RequestListener {
    void handleCompletion(String operation, boolean isSuccess);
  }

  private static final int MAX_QUEUED_REQUESTS = 16_384;
  private static final long IDLE_THREAD_SECONDS = 10;
  private static final int FAST_UPLOAD_TIMEOUT_DIVISOR = 10;

  private final BlockingObjectStore store;
  private final Duration timeout;
  private final RequestListener listener;
  private final Map<RequestClass, ThreadPoolExecutor> pools = new EnumMap<>(RequestClass.class);
  private final ScheduledThreadPoolExecutor timer;

  /** A writer repeats a failed write with the same array. */
  private final Set<byte[]> failedContents =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /**
   * Takes ownership of {@code store} and warms it up. {@code timeout} includes the time that a
   * request waits for one of the threads.
   */
  public ObjectStorePool(
      BlockingObjectStore store,
      Duration timeout,
      ThreadFactory threadFactory,
      RequestListener listener) {
    this.store = store;
    this.timeout = timeout;
    this.listener = listener;
    for (RequestClass requestClass : RequestClass.values()) {
      ThreadPoolExecutor threads =
          new ThreadPoolExecutor(
              requestClass.threadCount,
              requestClass.threadCount,
              IDLE_THREAD_SECONDS,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS),
              threadFactory);
      threads.allowCoreThreadTimeOut(true);
      pools.put(requestClass, threads);
    }
    resizeUploadPool(threadCount -> 1);
    timer = new ScheduledThreadPoolExecutor(1, threadFactory);
    timer.setRemoveOnCancelPolicy(true);
    getPool(RequestClass.READ).execute(store::warmUp);
  }

  /** See {@link BlockingObjectStore#createReadWarmUp}. */
  public Optional<WarmUp> createReadWarmUp() {
    return store.createReadWarmUp();
  }

  /** Returns a view of the store whose callbacks run on {@code loop}. */
  public ObjectStore bindToLoop(Executor loop) {
    return new LoopView(loop);
  }

  /** Abandons the requests in progress. Their callbacks may never run. */
  @Override
  public void close() {
    pools.values().forEach(ThreadPoolExecutor::shutdownNow);
    timer.shutdownNow();
    store.close();
  }

  private ThreadPoolExecutor getPool(RequestClass requestClass) {
    return Objects.requireNonNull(pools.get(requestClass));
  }

  /** Uploads that share a slow link would all time out, so each failure halves their number. */
  private String uploadObject(String name, byte[] content) throws IOException {
    long startNanos = System.nanoTime();
    try {
      String tag = store.put(name, content);
      if (System.nanoTime() - startNanos < timeout.toNanos() / FAST_UPLOAD_TIMEOUT_DIVISOR) {
        resizeUploadPool(threadCount -> threadCount + 1);
      }
      return tag;
    } catch (IOException failure) {
      resizeUploadPool(threadCount -> threadCount / 2);
      throw failure;
    }
  }

  private synchronized void resizeUploadPool(IntUnaryOperator change) {
    ThreadPoolExecutor threads = getPool(RequestClass.UPLOAD);
    int previousCount = threads.getCorePoolSize();
    int threadCount =
        Math.max(1, Math.min(RequestClass.UPLOAD.threadCount, change.applyAsInt(previousCount)));
    // The core size may never exceed the maximum.
    threads.setCorePoolSize(Math.min(previousCount, threadCount));
    threads.setMaximumPoolSize(threadCount);
    threads.setCorePoolSize(threadCount);
  }

  /** One request. Its result, its timeout or its rejection completes it, whichever is first. */
  private final class Request<T> implements Runnable {
    private final ThreadPoolExecutor threads;
    private final String operation;
    private final String name;
    private final Callable<T> call;
    private final Callback<T> callback;
    private final Executor loop;
    private final AtomicBoolean isComplete = new AtomicBoolean();
    private volatile @Nullable Future<?> timeoutTask;

    Request(
        RequestClass requestClass,
        String operation,
        String name,
        Callable<T> call,
        Callback<T> callback,
        Executor loop) {
      threads = getPool(requestClass);
      this.operation = operation;
      this.name = name;
      this.call = call;
      this.callback = callback;
      this.loop = loop;
    }

    void submitToPool() {
      try {
        timeoutTask = timer.schedule(this::handleTimeout, timeout.toNanos(), TimeUnit.NANOSECONDS);
        threads.execute(this);
      } catch (RejectedExecutionException rejected) {
        reportFailure("was refused: the queue of " + MAX_QUEUED_REQUESTS + " is full or closed");
      }
    }

    @Override
    public void run() {
      try {
        T result = call.call();
        completeOnce(true, () -> callback.handleSuccess(result));
      } catch (Exception failure) {
        completeOnce(false, () -> callback.handleFailure(failure));
      }
    }

    private void handleTimeout() {
      threads.remove(this);
      reportFailure("timed out after " + timeout.toMillis() + " ms");
    }

    private void reportFailure(String cause) {
      IOException failure = new IOException(operation + " of '" + name + "' " + cause);
      completeOnce(false, () -> callback.handleFailure(failure));
    }

    private void completeOnce(boolean isSuccess, Runnable notification) {
      if (isComplete.compareAndSet(false, true)) {
        Future<?> pendingTimeout = timeoutTask;
        if (pendingTimeout != null) {
          pendingTimeout.cancel(false);
        }
        listener.handleCompletion(operation, isSuccess);
        loop.execute(notification);
      }
    }
  }

  private final class LoopView implements ObjectStore {
    private final Executor loop;

    LoopView(Executor loop) {
      this.loop = loop;
    }

    @Override
    public void get(String name, Callback<Optional<StoredObject>> callback) {
      submitRequest(RequestClass.READ, "get", name, () -> store.get(name), callback);
    }

    @Override
    public void getRange(
        String name, long offset, int length, Callback<Optional<byte[]>> callback) {
      submitRequest(
          RequestClass.classifyRange(length),
          "get_range",
          name,
          () -> store.getRange(name, offset, length),
          callback);
    }

    @Override
    public void put(String name, byte[] content, Callback<String> callback) {
      RequestClass requestClass =
          RequestClass.classifyPut(content.length, failedContents.contains(content));
      submitRequest(
          requestClass,
          "put",
          name,
          () ->
              requestClass == RequestClass.UPLOAD
                  ? uploadObject(name, content)
                  : store.put(name, content),
          Callback.of(
              callback::handleSuccess,
              failure -> {
                failedContents.add(content);
                callback.handleFailure(failure);
              }));
    }

    @Override
    public void compareAndSwap(
        String name,
        @Nullable String expectedTag,
        byte[] content,
        Callback<Optional<String>> callback) {
      submitRequest(
          RequestClass.WRITE,
          "compare_and_swap",
          name,
          () -> store.compareAndSwap(name, expectedTag, content),
          callback);
    }

    @Override
    public void list(String prefix, Callback<List<ObjectSummary>> callback) {
      submitRequest(RequestClass.READ, "list", prefix, () -> store.list(prefix), callback);
    }

    @Override
    public void listAfter(
        String prefix, String startAfter, Callback<List<ObjectSummary>> callback) {
      submitRequest(
          RequestClass.READ, "list", prefix, () -> store.listAfter(prefix, startAfter), callback);
    }

    @Override
    public void copy(String source, String target, Callback<Boolean> callback) {
      submitRequest(RequestClass.COPY, "copy", target, () -> store.copy(source, target), callback);
    }

    @Override
    public void delete(String name, Callback<String> callback) {
      Callable<String> deletion =
          () -> {
            store.delete(name);
            return name;
          };
      submitRequest(RequestClass.DELETE, "delete", name, deletion, callback);
    }

    private <T> void submitRequest(
        RequestClass requestClass,
        String operation,
        String name,
        Callable<T> call,
        Callback<T> callback) {
      new Request<>(requestClass, operation, name, call, callback, loop).submitToPool();
    }
  }
}
