package dev.braid.benchmarks.scale;

import dev.braid.cli.CommandException;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import dev.braid.core.plan.RowLayout;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;

/**
 * The rows that {@code seed} gives one of a view's {@code ownerCount} owners. Each is a pure
 * function of its number, so nobody stores them. Only {@link SeededUpdates} have their keys.
 */
record SeededRows(View view, int owner, int ownerCount) {
  /** The stored size of one row, with its share of the index. */
  static final int ROW_BYTES = 43;

  /** Keeps row numbers within an {@code int}, and one task's sort within 800 MB of heap. */
  static final int MAX_MEGABYTES = 4000;

  private static final int RANDOM_KEY_BYTES = 24;

  /** Both views have the same aggregates. */
  private static final RowLayout LAYOUT = compileLayout();

  /** The inverse of MurmurHash2's multiplier, modulo 2^32. */
  private static final int INVERSE_MULTIPLIER = 0xe59b19bd;

  static int countRows(double megabytes) {
    if (!(megabytes >= 0 && megabytes <= MAX_MEGABYTES)) {
      throw new CommandException(
          "a task's state must be from 0 to %d MB, but is %s".formatted(MAX_MEGABYTES, megabytes));
    }
    return (int) (megabytes * 1e6 / ROW_BYTES);
  }

  /**
   * Returns 32 pseudo-random ASCII characters. Drawing keys until one has this owner would take
   * {@code ownerCount} hashes, so the last four are solved from the hashes that select the owner.
   */
  byte[] encodeKey(int number) {
    long first = hashRow(number);
    long second = HashCommon.murmurHash3(first);
    ByteBuffer random = ByteBuffer.allocate(RANDOM_KEY_BYTES);
    random.putLong(first).putLong(second).putLong(HashCommon.murmurHash3(second));
    ByteBuffer key =
        ByteBuffer.wrap(Base64.getUrlEncoder().encode(random.array()))
            .order(ByteOrder.LITTLE_ENDIAN);
    int lastOffset = key.capacity() - Integer.BYTES;
    int stateWithZeroWord = invertFinalization(Utils.murmur2(key.putInt(lastOffset, 0).array()));
    for (int hash = owner; hash >= 0; hash += ownerCount) {
      int word = (invertFinalization(hash) ^ stateWithZeroWord) * INVERSE_MULTIPLIER;
      word = (word ^ (word >>> 24)) * INVERSE_MULTIPLIER;
      // Each byte must be from 0x20 to 0x7f.
      if ((word & 0x80808080) == 0 && ((word | (word << 1)) & 0x40404040) == 0x40404040) {
        return key.putInt(lastOffset, word).array();
      }
    }
    throw new IllegalStateException("row " + number + " of " + this + " has no ASCII key");
  }

  String formatKey(int number) {
    return new String(encodeKey(number), StandardCharsets.US_ASCII);
  }

  /**
   * Returns {@code number * ownerCount + owner} for a result of {@link #formatKey}. For any other
   * key the result is arbitrary.
   */
  static long decodeIndex(String key, int ownerCount) {
    long hash;
    try {
      hash = ByteBuffer.wrap(Base64.getUrlDecoder().decode(key.substring(0, 12))).getLong();
    } catch (IllegalArgumentException | IndexOutOfBoundsException otherKey) {
      return -1;
    }
    // These steps invert the finalizer of MurmurHash3.
    hash = (hash ^ (hash >>> 33)) * 0x9cb4b2f8129337dbL;
    hash = (hash ^ (hash >>> 33)) * 0x4f74430c22a54005L;
    hash ^= hash >>> 33;
    return (hash & 0xffffffffL) * ownerCount + ((hash >>> Integer.SIZE) - 1) / 2;
  }

  static boolean isSeededKey(String key) {
    return key.length() == RANDOM_KEY_BYTES / 3 * 4;
  }

  Row createRow(int number) {
    long hash = hashRow(number);
    long clicks = hash & 0x7f;
    long carts = (hash >>> 8) & 0xf;
    long payments = 1 + ((hash >>> 12) & 0x3);
    return new Row(clicks, carts, payments, (hash >>> 16) & 0x7fff, clicks + carts + payments);
  }

  /** Sets the stored words of a row. The count of the sum's values follows the payments' count. */
  void fillWords(long[] words, int number) {
    Row row = createRow(number);
    int sumWord = LAYOUT.getSumWord(0);
    words[0] = row.version();
    words[1] = row.clicks();
    words[2] = row.carts();
    Arrays.fill(words, 3, sumWord, row.payments());
    words[sumWord] = row.revenueCents();
  }

  private static RowLayout compileLayout() {
    try {
      return JobCompiler.compileJob(PollenfeedJob.readSql(), Map.of("kafka", "127.0.0.1:9092"))
          .views()
          .get(0)
          .layout();
    } catch (JobFileException e) {
      throw new IllegalStateException("the main job's SQL is invalid", e);
    }
  }

  private static int invertFinalization(int hash) {
    int state = (hash ^ (hash >>> 15) ^ (hash >>> 30)) * INVERSE_MULTIPLIER;
    return state ^ (state >>> 13) ^ (state >>> 26);
  }

  private long hashRow(int number) {
    return HashCommon.murmurHash3(
        ((2L * owner + (view == View.SELLERS ? 1 : 2)) << Integer.SIZE) + number);
  }
}
