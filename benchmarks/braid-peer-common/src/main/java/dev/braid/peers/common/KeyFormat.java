package dev.braid.peers.common;

/** Converts between an identifier's text and the one or two words of a {@link CounterRow}'s key. */
public enum KeyFormat {
  /** A view's prefix and a decimal number. */
  PREFIXED {
    @Override
    void parseKey(CounterView view, byte[] json, int start, CounterRow row) {
      row.key = EventScanner.parseInteger(json, start + view.getKeyPrefix().length());
    }

    @Override
    String formatKey(CounterView view, CounterRow row) {
      return view.getKeyPrefix() + row.key;
    }
  },

  UUID {
    @Override
    void parseKey(CounterView view, byte[] json, int start, CounterRow row) {
      row.key =
          parseHex(json, start, 8) << 32
              | parseHex(json, start + 9, 4) << 16
              | parseHex(json, start + 14, 4);
      row.keySuffix = parseHex(json, start + 19, 4) << 48 | parseHex(json, start + 24, 12);
    }

    @Override
    String formatKey(CounterView view, CounterRow row) {
      return new java.util.UUID(row.key, row.keySuffix).toString();
    }
  };

  abstract void parseKey(CounterView view, byte[] json, int start, CounterRow row);

  abstract String formatKey(CounterView view, CounterRow row);

  private static long parseHex(byte[] json, int start, int digitCount) {
    long value = 0;
    for (int index = start; index < start + digitCount; index++) {
      // Bit 6 is set in letters only, whose low four bits are their value minus 9.
      value = value << 4 | ((json[index] & 0xf) + 9L * (json[index] >> 6));
    }
    return value;
  }
}
