package dev.braid.core.routing;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.state.table.DistributedKey;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Maps keys to owners, partial tasks and sinks. It is immutable.
 *
 * <p>Owners and result partitions are chosen by the same hash. So an aggregate task feeds only the
 * partitions that are congruent to its index, which is one if their number divides the number of
 * owners.
 */
public final class KeyRouter {
  private final Parallelism parallelism;
  private final List<ResultTopic> results;
  private final JobPlan plan;
  private final JobTopology topology;

  public KeyRouter(JobTopology topology) {
    this.parallelism = topology.parallelism();
    this.results = topology.results();
    this.plan = topology.plan();
    this.topology = topology;
  }

  public TaskId getOwner(int view, byte[] key) {
    return parallelism.findCurrentOwner(
        new TaskId(TaskKind.AGGREGATE, view, getOwnerIndex(view, key, 0, key.length)));
  }

  /**
   * During a rescale, returns the index of the child, even if its parent still has the key. For a
   * view that the job has yet to gain, the index is meaningless, and its task does not exist.
   */
  public int getOwnerIndex(int view, byte[] key, int offset, int length) {
    if (view >= plan.views().size()) {
      return 0;
    }
    return computeRoutingHash(plan.views().get(view), key, offset, length)
        % parallelism.aggregateCount();
  }

  /** Returns the index of the owner's ancestor among the job's original aggregate tasks. */
  public int getOriginalIndex(int ownerIndex) {
    return ownerIndex % parallelism.countOriginalOwners();
  }

  /** Returns the distinct owners of the keys that start with a {@link DistributedKey}'s prefix. */
  public int[] listPrefixOwners(byte[] prefix) {
    int prefixHash = hashPrefix(prefix, 0, prefix.length);
    return IntStream.range(0, DistributedKey.getBucketCount(prefix, 0))
        .map(bucket -> ((prefixHash + bucket) & Integer.MAX_VALUE) % parallelism.aggregateCount())
        .distinct()
        .toArray();
  }

  /** Returns the non-negative hash that selects a key's owner and its result partition. */
  public static int computeRoutingHash(ViewPlan view, byte[] key, int offset, int length) {
    int hashedLength =
        view.colocatesWindows() ? WindowKey.findPrefixLength(key, offset, length) : length;
    int hash = Murmur2.hashKey(key, offset, hashedLength);
    return DistributedKey.hasHeader(key, offset, length)
        ? (hashPrefix(key, offset, length) + hash % DistributedKey.getBucketCount(key, offset))
            & Integer.MAX_VALUE
        : hash;
  }

  private static int hashPrefix(byte[] key, int offset, int length) {
    return Murmur2.hashKey(
        key,
        offset + DistributedKey.HEADER_BYTES,
        DistributedKey.getPrefixLength(key, offset, length));
  }

  /** Returns which of an owner's candidates gets the hot keys of a block (R8). */
  public int chooseCandidate(int partition, long block) {
    return (int) ((partition + block) % parallelism.fanOut());
  }

  /**
   * Returns one of the owner's candidate partial tasks. They form an arithmetic progression with a
   * pseudo-random start and a step that is coprime to the number of partial tasks, so they are
   * distinct.
   */
  public TaskId getCandidate(TaskId owner, int candidate) {
    int partialCount = parallelism.partialCount();
    long hash = HashCommon.murmurHash3(getOriginalIndex(owner.index()) + 1L);
    int start = (int) (hash >>> 33) % partialCount;
    int step = 1 + ((int) hash >>> 1) % partialCount;
    while (computeGcd(step, partialCount) != 1) {
      step++;
    }
    int index = (int) ((start + (long) candidate * step) % partialCount);
    return new TaskId(TaskKind.PARTIAL, owner.stage(), index);
  }

  public List<TaskId> listCandidates(TaskId owner) {
    return IntStream.range(0, parallelism.fanOut())
        .mapToObj(candidate -> getCandidate(owner, candidate))
        .toList();
  }

  /** Returns the aggregate tasks that have {@code partial} among their candidates. */
  public List<TaskId> listOwners(TaskId partial) {
    return listAggregates(partial.stage(), owner -> listCandidates(owner).contains(partial));
  }

  public int getResultPartition(int sink, byte[] key, int offset, int length) {
    ViewPlan view = plan.views().get(plan.sinks().get(sink).view());
    return computeRoutingHash(view, key, offset, length) % countResultPartitions(sink);
  }

  public TaskId getSinkTask(int sink, byte[] key) {
    return new TaskId(TaskKind.SINK, sink, getSinkIndex(sink, key, 0, key.length));
  }

  public int getSinkIndex(int sink, byte[] key, int offset, int length) {
    return getResultPartition(sink, key, offset, length) % results.get(sink).taskCount();
  }

  /** Returns the tasks of {@code sink} that can get a row from {@code owner}. */
  public List<TaskId> listSinkTasks(int sink, TaskId owner) {
    return IntStream.range(0, results.get(sink).taskCount())
        .mapToObj(index -> new TaskId(TaskKind.SINK, sink, index))
        .filter(sinkTask -> isConnected(owner, sinkTask))
        .toList();
  }

  /** Returns the aggregate tasks of {@code view} that can send a row to {@code sinkTask}. */
  public List<TaskId> listSinkSenders(int view, TaskId sinkTask) {
    return listAggregates(
        view, owner -> !parallelism.awaitsSplit(owner) && isConnected(owner, sinkTask));
  }

  /** Returns the modulus by which congruent owners feed the same partitions of {@code sink}. */
  public int countOwnerGroups(int sink) {
    return computeGcd(parallelism.aggregateCount(), countResultPartitions(sink));
  }

  private boolean isConnected(TaskId owner, TaskId sinkTask) {
    int partitionCount = countResultPartitions(sinkTask.stage());
    int modulus = computeGcd(parallelism.getModulus(owner), partitionCount);
    int taskCount = results.get(sinkTask.stage()).taskCount();
    for (int partition = sinkTask.index(); partition < partitionCount; partition += taskCount) {
      if (partition % modulus == owner.index() % modulus) {
        return true;
      }
    }
    return false;
  }

  private List<TaskId> listAggregates(int view, Predicate<TaskId> condition) {
    return IntStream.range(0, parallelism.aggregateCount())
        .mapToObj(index -> new TaskId(TaskKind.AGGREGATE, view, index))
        .filter(condition)
        .toList();
  }

  private int countResultPartitions(int sink) {
    return results.get(sink).startOffsets().size();
  }

  private static int computeGcd(int left, int right) {
    return right == 0 ? left : computeGcd(right, left % right);
  }

  /**
   * Returns whether a split may have given the totals of some expired events of {@code task} to
   * another owner than their key's (R16). A replay from the empty state would assign them by key.
   */
  public boolean mayHaveSplitExpiry(TaskId task) {
    if (parallelism.originalAggregateCount() == null
        || (task.kind() != TaskKind.AGGREGATE && task.kind() != TaskKind.PARTIAL)
        || plan.views().get(task.stage()).findExpiringWindow().isEmpty()) {
      return false;
    }
    int originalCount =
        Objects.requireNonNullElse(
            topology.getGroup(topology.findGroup(task.stage())).initialAggregateCount(),
            parallelism.countOriginalOwners());
    Rescale rescale = parallelism.rescale();
    if (rescale == null || rescale.parentCount() > originalCount) {
      return parallelism.aggregateCount() > originalCount;
    }
    return (task.kind() == TaskKind.PARTIAL ? listOwners(task) : List.of(task))
        .stream().anyMatch(rescale::isSplit);
  }
}
