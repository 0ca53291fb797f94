package dev.braid.core.aggregate;

import dev.braid.core.metadata.StoredChangeLog;
import dev.braid.core.metadata.StoredChangeLog.Change;
import dev.braid.core.metadata.StoredChangeLog.ForgottenStamp;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.ReusedEpochException;
import dev.braid.core.task.TaskSettings;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Gives each change of a partial task a <em>stamp</em>, and remembers the keys that changed last.
 *
 * <p>Stamps rise within an epoch and from one epoch to the next. An epoch publishes only once it
 * covers everything that earlier ones have applied (R7). So an owner that has all rows as of some
 * published stamp lacks only the rows whose last change has a higher one, whichever checkpoints the
 * two tasks have restored since.
 */
final class ChangeLog {
  /** An epoch can make at least 2^39 changes, which is half a year of 35,000 a second. */
  private static final int CHANGE_BITS = 40;

  /** Each checkpoint holds the whole log. */
  private static final int MAX_KEY_COUNT = 1024;

  private static final int MAX_KEY_BYTES = 64 << 10;

  private final int maxKeyCount;

  /** In the order of the stamps. */
  private final Map<ByteBuffer, Change> changes = new LinkedHashMap<>();

  /**
   * By the original index of an owner, the last stamp of its keys that have left the log. An
   * owner's stamp stands still while its edge is closed, and other owners' keys must not then cost
   * it a table scan.
   */
  private final Int2LongMap forgottenStamps = new Int2LongOpenHashMap(0);

  private final KeyRouter router;
  private final int view;
  private final long stampLimit;
  private long lastStamp;
  private int keyBytes;

  ChangeLog(
      int epoch,
      TaskSettings settings,
      KeyRouter router,
      int view,
      RandomGenerator random,
      StoredChangeLog stored) {
    this.router = router;
    this.view = view;
    maxKeyCount = Math.min(MAX_KEY_COUNT, settings.spillRowCount());
    lastStamp = Math.multiplyExact(epoch, 1L << CHANGE_BITS);
    stampLimit = lastStamp + (1L << CHANGE_BITS) - 1;
    // With a random start, checkStamp can tell this epoch's stamps from another cluster's.
    lastStamp += random.nextLong(1L << (CHANGE_BITS - 1));
    restoreFrom(stored);
  }

  /** Throws if an owner has a {@code coveredStamp} that would hide this epoch's next changes. */
  void checkStamp(long coveredStamp) {
    if (coveredStamp > lastStamp) {
      throw new ReusedEpochException((int) (coveredStamp >> CHANGE_BITS));
    }
  }

  long getLastStamp() {
    return lastStamp;
  }

  int countKeys() {
    return changes.size();
  }

  /** Returns the stamp of a new change of the key. */
  long recordChange(byte[] key, int offset, int length) {
    if (lastStamp == stampLimit) {
      throw new IllegalStateException(
          "the epoch has used all its change stamps, and needs a successor");
    }
    addChange(new Change(Arrays.copyOfRange(key, offset, offset + length), ++lastStamp));
    return lastStamp;
  }

  /**
   * Returns whether the log has every key of {@code owner} whose last change is above {@code
   * stamp}.
   */
  boolean hasAllChangesAfter(int owner, long stamp) {
    return stamp >= forgottenStamps.get(router.getOriginalIndex(owner));
  }

  Stream<byte[]> streamKeysChangedAfter(long stamp) {
    return changes.values().stream().filter(change -> change.stamp() > stamp).map(Change::key);
  }

  /** Removes keys that no owner needs any more. */
  void removeKeys(Predicate<byte[]> filter) {
    changes.values().removeIf(change -> filter.test(change.key()));
    keyBytes = changes.values().stream().mapToInt(change -> change.key().length).sum();
  }

  StoredChangeLog captureState() {
    return new StoredChangeLog(
        forgottenStamps.defaultReturnValue(),
        forgottenStamps.int2LongEntrySet().stream()
            .map(entry -> new ForgottenStamp(entry.getIntKey(), entry.getLongValue()))
            .toList(),
        List.copyOf(changes.values()));
  }

  private void restoreFrom(StoredChangeLog stored) {
    forgottenStamps.defaultReturnValue(stored.defaultForgottenStamp());
    for (ForgottenStamp forgotten : stored.forgottenStamps()) {
      forgottenStamps.put(forgotten.ownerIndex(), forgotten.stamp());
    }
    stored.changes().forEach(this::addChange);
  }

  private void addChange(Change change) {
    ByteBuffer key = ByteBuffer.wrap(change.key());
    keyBytes += changes.remove(key) == null ? change.key().length : 0;
    changes.put(key, change);
    while (changes.size() > maxKeyCount || keyBytes > MAX_KEY_BYTES) {
      Change oldest = changes.values().iterator().next();
      changes.remove(ByteBuffer.wrap(oldest.key()));
      keyBytes -= oldest.key().length;
      forgottenStamps.put(
          router.getOriginalIndex(router.getOwnerIndex(view, oldest.key(), 0, oldest.key().length)),
          oldest.stamp());
    }
  }
}
