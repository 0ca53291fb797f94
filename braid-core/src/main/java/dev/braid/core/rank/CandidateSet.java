package dev.braid.core.rank;

import dev.braid.core.record.RankedKey;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The best keys among those offered, up to a capacity. Every offered key outside the set was no
 * better than the bound at its last offer, and every member is better. So the members are the exact
 * first keys, also after scores have fallen, but there can be fewer than the capacity.
 */
public final class CandidateSet {
  /** The nodes of both collections, the key's wrappers and the score. */
  private static final int ENTRY_OVERHEAD_BYTES = 240;

  private final long maxKeyBytes;
  private final NavigableSet<RankedKey> members = new TreeSet<>();
  private final Map<ByteBuffer, RankedKey> membersByKey = new HashMap<>();

  /** Null while the set has every offered key. */
  private @Nullable RankedKey bound;

  private int capacity;
  private long keyBytes;

  public CandidateSet(int capacity) {
    this(capacity, Long.MAX_VALUE);
  }

  /** The set has fewer members than {@code capacity} if their keys exceed {@code maxKeyBytes}. */
  CandidateSet(int capacity, long maxKeyBytes) {
    this.capacity = capacity;
    this.maxKeyBytes = maxKeyBytes;
  }

  /** Replaces the earlier score of the key. */
  public void offerKey(RankedKey entry) {
    ByteBuffer key = ByteBuffer.wrap(entry.key());
    RankedKey previous = membersByKey.get(key);
    if (previous != null) {
      if (previous.compareTo(entry) == 0) {
        return;
      }
      removeMember(previous);
    }
    if (bound != null && entry.compareTo(bound) >= 0) {
      return;
    }
    members.add(entry);
    membersByKey.put(key, entry);
    keyBytes += entry.key().length;
    removeExcessMembers();
  }

  void setCapacity(int newCapacity) {
    capacity = newCapacity;
    removeExcessMembers();
  }

  /** Withdraws all offers of {@code key}. */
  void removeKey(byte[] key) {
    RankedKey member = membersByKey.get(ByteBuffer.wrap(key));
    if (member != null) {
      removeMember(member);
    }
  }

  /** Returns up to {@code maxKeyCount} members, best first. */
  public List<RankedKey> listBestKeys(int maxKeyCount) {
    return members.stream().limit(maxKeyCount).toList();
  }

  /** Returns whether the first {@code keyCount} of all offered keys are members. */
  boolean coversKeys(int keyCount) {
    return bound == null || members.size() >= keyCount;
  }

  /** Returns whether more than {@code keyCount} different keys may have been offered. */
  boolean hasMoreKeys(int keyCount) {
    return bound != null || members.size() > keyCount;
  }

  /** Returns whether the members' keys alone are too large for a reply. */
  boolean isOversized() {
    return keyBytes > TopResult.MAX_KEY_BYTES;
  }

  long getMemoryBytes() {
    return (long) ENTRY_OVERHEAD_BYTES * members.size() + keyBytes;
  }

  private void removeExcessMembers() {
    while (members.size() > capacity || keyBytes > maxKeyBytes) {
      bound = members.last();
      removeMember(bound);
    }
  }

  private void removeMember(RankedKey member) {
    members.remove(member);
    membersByKey.remove(ByteBuffer.wrap(member.key()));
    keyBytes -= member.key().length;
  }
}
