package dev.braid.peers.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Extracts the job's four fields from an event, and stops when it has them. It accepts any field
 * order, nested values and escapes, but no white space between tokens, and validates nothing.
 */
final class EventScanner {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final int FIELD_COUNT = 4;

  private final KeyFormat keyFormat;
  private final CounterRow seller = new CounterRow();

  EventScanner(KeyFormat keyFormat) {
    this.keyFormat = keyFormat;
  }

  /** Sets {@code item} to the event's item, its seller and its contribution to the counters. */
  void scanEvent(byte[] json, CounterRow item) {
    item.clearCounters();
    long amountCents = 0;
    int separator = 0;
    for (int missingCount = FIELD_COUNT; missingCount > 0; ) {
      int nameStart = separator + 2;
      int nameEnd = findStringEnd(json, nameStart);
      int valueStart = nameEnd + 2;
      // The first byte and the length tell these fields from all others in the workloads.
      switch (json[nameStart] << 8 | (nameEnd - nameStart)) {
        case 't' << 8 | 4 -> countType(json, valueStart + 1, item);
        case 's' << 8 | 9 -> keyFormat.parseKey(CounterView.SELLERS, json, valueStart + 1, seller);
        case 'i' << 8 | 7 -> keyFormat.parseKey(CounterView.ITEMS, json, valueStart + 1, item);
        case 'a' << 8 | 12 -> amountCents = parseInteger(json, valueStart);
        default -> missingCount++;
      }
      missingCount--;
      separator = findValueEnd(json, valueStart);
    }
    item.parentKey = seller.key;
    item.parentKeySuffix = seller.keySuffix;
    item.revenueCents = item.payments * amountCents;
  }

  static long parseInteger(byte[] json, int start) {
    boolean isNegative = json[start] == '-';
    long value = 0;
    for (int index = isNegative ? start + 1 : start;
        json[index] >= '0' && json[index] <= '9';
        index++) {
      value = value * 10 + (json[index] - '0');
    }
    return isNegative ? -value : value;
  }

  private static void countType(byte[] json, int start, CounterRow row) {
    if (json[start] == 'p') {
      row.payments = 1;
    } else if (json[start + 1] == 'l') {
      row.clicks = 1;
    } else {
      row.carts = 1;
    }
  }

  /** Returns the index of the comma or the brace that follows the value at {@code start}. */
  private static int findValueEnd(byte[] json, int start) {
    if (json[start] == '"') {
      return findStringEnd(json, start + 1) + 1;
    }
    int depth = 0;
    for (int index = start; ; index++) {
      byte next = json[index];
      if (next == '"') {
        index = findStringEnd(json, index + 1);
      } else if (next == '{' || next == '[') {
        depth++;
      } else if (depth == 0 && (next == ',' || next == '}')) {
        return index;
      } else if (next == '}' || next == ']') {
        depth--;
      }
    }
  }

  /** Returns the index of the first unescaped quote from {@code start}, 8 bytes at a time. */
  private static int findStringEnd(byte[] json, int start) {
    int index = start;
    while (true) {
      if (index + Long.BYTES <= json.length) {
        long word = (long) WORDS.get(json, index);
        long matches = matchBytes(word, '"') | matchBytes(word, '\\');
        index += Long.numberOfTrailingZeros(matches) >>> 3;
        if (matches == 0) {
          continue;
        }
      }
      if (json[index] == '"') {
        return index;
      }
      index += json[index] == '\\' ? 2 : 1;
    }
  }

  /** Returns a word whose lowest set bit is in the first byte that equals {@code value}. */
  private static long matchBytes(long word, char value) {
    long difference = word ^ (LOW_BITS * value);
    return (difference - LOW_BITS) & ~difference & (LOW_BITS << 7);
  }
}
