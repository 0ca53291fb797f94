package dev.braid.connectors.kafka.fetch;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.memory.PoolAccount;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.RequestClass;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a worker's input: fetches in flight, buffered responses, and the batch that each
 * reader has last returned. It is thread-safe. See journal/shared-fetches.md.
 *
 * <p>A quarter of the limit is set aside for live fetches in flight, which are mostly empty. For
 * the rest, each job has one account for each class of fetch, and an account may hold twice the
 * bytes that are still free. So a single backlog can use two thirds, competing accounts converge to
 * equal sizes, and some memory is always left for a newcomer. An empty account may always fetch,
 * since Kafka sends whole batches of any size.
 */
public final class FetchBudget {
  /** How long a reader may leave its responses unread while another reader needs the memory. */
  static final long MAX_IDLE_NANOS = Duration.ofMillis(500).toNanos();

  static final int MAX_REQUEST_BYTES = 4 * PartitionFetcher.MAX_FETCH_BYTES;
  static final int MIN_REQUEST_BYTES = 16 << 10;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MIN_BATCH_BYTES = 4 << 10;

  private final MemoryPool pool;
  private final long limitBytes;
  private final Map<Integer, Job> jobsById = new HashMap<>();
  private final Account batchAccount = new Account();
  private long turnCount;

  private static final class Job {
    final Set<Share> shares = new HashSet<>();
    final Map<RequestClass, Account> accounts = new EnumMap<>(RequestClass.class);
    final PoolAccount poolAccount;
    long lastTurn;

    Job(PoolAccount poolAccount) {
      this.poolAccount = poolAccount;
    }
  }

  private static final class Account {
    long usedBytes;
    long lastChangeNanos;
    @Nullable Runnable onRelease;
  }

  public FetchBudget(MemoryPool pool) {
    this.pool = pool;
    this.limitBytes = pool.getLimitBytes();
  }

  /** Lowers {@code maxBytes}, so that the requests to one silent broker cannot fill an account. */
  int limitRequestBytes(int maxBytes) {
    return clampBytes(limitBytes / 16, MIN_REQUEST_BYTES, maxBytes);
  }

  /** Makes the responses of {@code thread} that exceed their reservations wait for memory. */
  public void limitResponses(ClientThread thread) {
    thread.execute(() -> thread.limitResponses(pool, this::reclaimIdleMemory));
  }

  private void reclaimIdleMemory() {
    List<Share> shares;
    synchronized (this) {
      shares = jobsById.values().stream().flatMap(job -> job.shares.stream()).toList();
    }
    shares.forEach(share -> share.onShortage.run());
  }

  /** Adds a reader. {@code onShortage} asks it to discard its responses if it is idle. */
  synchronized Share openShare(int jobId, Runnable onShortage) {
    Job job = jobsById.computeIfAbsent(jobId, unused -> new Job(pool.openAccount(jobId)));
    Share share = new Share(jobId, job, onShortage);
    job.shares.add(share);
    return share;
  }

  static int clampBytes(long byteCount, int minBytes, int maxBytes) {
    return (int) Math.min(Math.max(byteCount, minBytes), maxBytes);
  }

  /** One reader's access to the budget. */
  final class Share {
    private final int jobId;
    private final Job job;
    private final Runnable onShortage;
    private final Reservation lastBatch;

    private Share(int jobId, Job job, Runnable onShortage) {
      this.jobId = jobId;
      this.job = job;
      this.onShortage = onShortage;
      this.lastBatch = new Reservation(job, batchAccount);
    }

    int getJobId() {
      return jobId;
    }

    /** Returns a number that is lowest for the job whose backlog was fetched least recently. */
    long getLastTurnOfJob() {
      synchronized (FetchBudget.this) {
        return job.lastTurn;
      }
    }

    void recordTurnOfJob() {
      synchronized (FetchBudget.this) {
        job.lastTurn = ++turnCount;
      }
    }

    /** Returns an empty reservation for one fetch. */
    Reservation createReservation(RequestClass fetchClass) {
      synchronized (FetchBudget.this) {
        return new Reservation(
            job, job.accounts.computeIfAbsent(fetchClass, unused -> new Account()));
      }
    }

    /** Returns what this reader adds to the size limit of a live fetch. */
    long computeLiveFetchBytes() {
      synchronized (FetchBudget.this) {
        return divideFairly(limitBytes / 4);
      }
    }

    /**
     * Returns the size limit of the reader's next batch. A paused task keeps its last batch, so all
     * of them together stay within a quarter of the budget: an eighth that is divided among all
     * readers, and an eighth for larger batches while few readers are busy.
     */
    int computeMaxBatchBytes() {
      synchronized (FetchBudget.this) {
        long spareBytes = limitBytes / 8 - (batchAccount.usedBytes - lastBatch.sizeBytes);
        return clampBytes(
            Math.max(divideFairly(limitBytes / 8), spareBytes / 4),
            MIN_BATCH_BYTES,
            MAX_BATCH_BYTES);
      }
    }

    void setLastBatchBytes(long sizeBytes) {
      lastBatch.setSize(sizeBytes);
    }

    void close() {
      synchronized (FetchBudget.this) {
        lastBatch.release();
        if (job.shares.remove(this) && job.shares.isEmpty()) {
          jobsById.remove(jobId);
          job.poolAccount.close();
        }
      }
    }

    private long divideFairly(long byteCount) {
      return byteCount / Math.max(1, (long) jobsById.size() * job.shares.size());
    }
  }

  /** The bytes of one fetch, from its request until its response has been read. */
  final class Reservation {
    private final Job job;
    private final Account account;
    private long sizeBytes;

    private Reservation(Job job, Account account) {
      this.job = job;
      this.account = account;
    }

    /**
     * Grows by {@code byteCount} if the account permits it. Otherwise {@code onRelease}, which must
     * not block, runs once when the account shrinks. It replaces the account's earlier callback.
     */
    boolean tryGrow(long byteCount, Runnable onRelease) {
      synchronized (FetchBudget.this) {
        long freeBytes = limitBytes - limitBytes / 4 - pool.getUsedBytes() - byteCount;
        if (account.usedBytes > 0 && account.usedBytes + byteCount > 2 * freeBytes) {
          account.onRelease = onRelease;
          return false;
        }
        setSize(sizeBytes + byteCount);
        return true;
      }
    }

    /**
     * Frees the memory of the job's idle readers, if the account has stood still. Otherwise paused
     * sources could block the backfill that they are waiting for.
     */
    void maybeReclaimMemory() {
      List<Share> shares;
      synchronized (FetchBudget.this) {
        if (System.nanoTime() - account.lastChangeNanos < MAX_IDLE_NANOS) {
          return;
        }
        account.lastChangeNanos = System.nanoTime();
        shares = List.copyOf(job.shares);
      }
      shares.forEach(share -> share.onShortage.run());
    }

    void setSize(long newSizeBytes) {
      synchronized (FetchBudget.this) {
        long addedBytes = newSizeBytes - sizeBytes;
        if (addedBytes == 0) {
          return;
        }
        sizeBytes = newSizeBytes;
        job.poolAccount.addBytes(addedBytes);
        account.usedBytes += addedBytes;
        account.lastChangeNanos = System.nanoTime();
        Runnable onRelease = account.onRelease;
        if (addedBytes < 0 && onRelease != null) {
          account.onRelease = null;
          onRelease.run();
        }
      }
    }

    void release() {
      setSize(0);
    }
  }
}
