package dev.braid.connectors.kafka.fetch;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.memory.PoolAccount;
import dev.braid.connectors.kafka.client.RequestClass;
import java.time.Duration;
import java.util.ArrayList;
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
 *
 * <p>A response that exceeds the size limit of its request needs a {@link LargeTransfer}.
 */
public final class FetchBudget {
  /** How long a reader may leave its responses unread while another reader needs the memory. */
  static final long MAX_IDLE_NANOS = Duration.ofMillis(500).toNanos();

  static final int MAX_REQUEST_BYTES = 4 * PartitionFetcher.MAX_FETCH_BYTES;
  static final int MIN_REQUEST_BYTES = 16 << 10;

  /** Kafka's default limit on a batch keeps the response for one partition below this size. */
  static final int LARGE_RESPONSE_BYTES = 2 << 20;

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MIN_BATCH_BYTES = 4 << 10;

  private final MemoryPool pool;
  private final long limitBytes;
  private final Map<Integer, Job> jobsById = new HashMap<>();
  private final Account batchAccount = new Account();
  private long turnCount;
  private long largeTransferBytes;

  private static final class Job {
    final Set<Share> shares = new HashSet<>();
    final Map<RequestClass, Account> accounts = new EnumMap<>(RequestClass.class);
    final PoolAccount poolAccount;
    final List<LargeTransfer> largeTransfers = new ArrayList<>();
    int largeResponseCount;
    @Nullable Runnable onLargeRelease;
    long lastReclaimNanos = System.nanoTime();
    long lastTurn;

    Job(PoolAccount poolAccount) {
      this.poolAccount = poolAccount;
    }

    /** One large response always passes, and a second one if a slow broker delays the first. */
    boolean mayExceedLimit(String brokerAddress, long nowNanos) {
      return largeResponseCount == 0
          && largeTransfers.stream()
              .allMatch(
                  transfer ->
                      nowNanos - transfer.startNanos >= MAX_IDLE_NANOS
                          && !transfer.brokerAddress.equals(brokerAddress)
                          && transfer.brokerAddress.equals(largeTransfers.get(0).brokerAddress));
    }

    void notifyLargeRelease() {
      Runnable onRelease = onLargeRelease;
      onLargeRelease = null;
      if (onRelease != null) {
        onRelease.run();
      }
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

  /** Returns a size at which the requests to one silent broker cannot fill an account. */
  int getMaxRequestBytes() {
    return clampBytes(limitBytes / 16, MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
  }

  /** Adds a reader. {@code onShortage} asks it to discard its responses if it is idle. */
  synchronized Share openShare(int jobId, Runnable onShortage) {
    Job job = jobsById.computeIfAbsent(jobId, unused -> new Job(pool.openAccount(jobId)));
    Share share = new Share(jobId, job, onShortage);
    job.shares.add(share);
    return share;
  }

  /**
   * Admits a response for the readers of {@code shares} if it fits the limit, or if all their jobs
   * may exceed it. Otherwise returns null.
   */
  synchronized @Nullable LargeTransfer tryStartTransfer(
      List<Share> shares, String brokerAddress, int sizeBytes, long nowNanos) {
    List<Job> jobs = shares.stream().map(share -> share.job).distinct().toList();
    return pool.getUsedBytes() + largeTransferBytes + sizeBytes <= limitBytes
            || jobs.stream().allMatch(job -> job.mayExceedLimit(brokerAddress, nowNanos))
        ? new LargeTransfer(jobs, brokerAddress, sizeBytes, nowNanos)
        : null;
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

    FetchBudget getBudget() {
      return FetchBudget.this;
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

    /**
     * Runs {@code onRelease} once when a large response of the job ends. Idle readers discard
     * theirs, since paused sources could otherwise block the backfill that they are waiting for.
     */
    void requestLargeRelease(Runnable onRelease) {
      List<Share> shares;
      synchronized (FetchBudget.this) {
        job.onLargeRelease = onRelease;
        if (job.largeResponseCount == 0
            || System.nanoTime() - job.lastReclaimNanos < MAX_IDLE_NANOS / 4) {
          return;
        }
        job.lastReclaimNanos = System.nanoTime();
        shares = List.copyOf(job.shares);
      }
      shares.forEach(share -> share.onShortage.run());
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

  /**
   * A large response in flight. It is in no account, so that a slow broker delays no ordinary
   * fetch. Once it has arrived, the reservations of its readers hold its size.
   */
  final class LargeTransfer {
    private final List<Job> jobs;
    private final String brokerAddress;
    private final int sizeBytes;
    private final long startNanos;

    private LargeTransfer(List<Job> jobs, String brokerAddress, int sizeBytes, long startNanos) {
      this.jobs = jobs;
      this.brokerAddress = brokerAddress;
      this.sizeBytes = sizeBytes;
      this.startNanos = startNanos;
      largeTransferBytes += sizeBytes;
      jobs.forEach(job -> job.largeTransfers.add(this));
    }

    int getSizeBytes() {
      return sizeBytes;
    }

    void release() {
      synchronized (FetchBudget.this) {
        largeTransferBytes -= sizeBytes;
        for (Job job : jobs) {
          job.largeTransfers.remove(this);
          job.notifyLargeRelease();
        }
      }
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
        boolean wasLarge = sizeBytes > LARGE_RESPONSE_BYTES;
        boolean isLarge = newSizeBytes > LARGE_RESPONSE_BYTES;
        // A paused task keeps its last batch, which therefore must not block other responses.
        if (account != batchAccount && wasLarge != isLarge) {
          job.largeResponseCount += isLarge ? 1 : -1;
          job.notifyLargeRelease();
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
