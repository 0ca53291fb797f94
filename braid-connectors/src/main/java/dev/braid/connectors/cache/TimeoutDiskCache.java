package dev.braid.connectors.cache;

import dev.braid.state.store.DiskCache;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a disk that hangs look like one that fails. File operations cannot be interrupted, so each
 * runs on another thread than its caller's. While one is overdue, all others fail at once. That
 * bounds the number of threads, and keeps a late write from replacing a newer one.
 */
public final class TimeoutDiskCache implements DiskCache, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimeoutDiskCache.class);

  private final DiskCache disk;
  private final Duration timeout;
  private final ExecutorService threads;
  private final Set<Future<?>> overdueCalls = ConcurrentHashMap.newKeySet();

  public TimeoutDiskCache(DiskCache disk, Duration timeout, ThreadFactory threadFactory) {
    this.disk = disk;
    this.timeout = timeout;
    threads = Executors.newCachedThreadPool(threadFactory);
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    write(name, content, new byte[0]);
  }

  @Override
  public void write(String name, byte[] head, byte[] tail) throws IOException {
    callDisk(
        () -> {
          disk.write(name, head, tail);
          return null;
        });
  }

  @Override
  public byte @Nullable [] read(String name, int offset, int length) throws IOException {
    return callDisk(() -> disk.read(name, offset, length));
  }

  /** The ranges share one call, whose two thread switches cost more than a cached block's read. */
  @Override
  public List<byte @Nullable []> readRanges(List<Range> ranges) {
    try {
      return Objects.requireNonNull(callDisk(() -> disk.readRanges(ranges)));
    } catch (IOException failure) {
      return Collections.nCopies(ranges.size(), null);
    }
  }

  @Override
  public boolean hasRoom(long sizeBytes) {
    try {
      return Objects.requireNonNull(callDisk(() -> disk.hasRoom(sizeBytes)));
    } catch (IOException failure) {
      return false;
    }
  }

  @Override
  public void setPinned(String name, boolean isPinned) {
    disk.setPinned(name, isPinned);
  }

  @Override
  public void delete(String name) throws IOException {
    callDisk(
        () -> {
          disk.delete(name);
          return null;
        });
  }

  @Override
  public void retainEntries(String prefix, List<String> names) throws IOException {
    callDisk(
        () -> {
          disk.retainEntries(prefix, names);
          return null;
        });
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private <T> @Nullable T callDisk(Callable<@Nullable T> call) throws IOException {
    overdueCalls.removeIf(Future::isDone);
    if (!overdueCalls.isEmpty()) {
      throw new IOException("the disk cache has not completed an earlier operation");
    }
    try {
      return waitForResult(threads.submit(call));
    } catch (RejectedExecutionException closed) {
      throw new IOException("the disk cache is closed", closed);
    }
  }

  private <T> @Nullable T waitForResult(Future<@Nullable T> result) throws IOException {
    try {
      try {
        return result.get(timeout.toNanos() / 2, TimeUnit.NANOSECONDS);
      } catch (TimeoutException firstHalf) {
        // A pause of the whole process can use up only one half.
        return result.get(timeout.toNanos() / 2, TimeUnit.NANOSECONDS);
      }
    } catch (TimeoutException overdue) {
      overdueCalls.add(result);
      LOG.warn(
          "The disk cache has hung for {} ms, and is unused until it answers", timeout.toMillis());
      throw new IOException("the disk cache timed out", overdue);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the disk cache");
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof Error error) {
        throw error;
      }
      throw new IOException(failure.getMessage(), failure.getCause());
    }
  }
}
