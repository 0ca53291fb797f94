package dev.braid.core.record;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/**
 * Parses ISO 8601 calendar dates and times with a fixed grammar. What the JDK's formatters accept
 * differs between releases, which R1 does not allow.
 *
 * <pre>
 * timestamp = YYYY-MM-DD [separator hh:mm[:ss[fraction]] [zone]]
 *           | YYYYMMDD separator hhmm[ss[fraction]] [zone]
 * separator = "T" | "t" | " "
 * fraction  = ("." | ",") digits                   truncated to milliseconds
 * zone      = "Z" | "z" | ("+" | "-") hh[[:]mm]    UTC if absent
 * </pre>
 */
public final class TimestampParser {
  public static final long INVALID = Long.MIN_VALUE;
  private static final long MILLIS_PER_MINUTE = 60_000;
  private static final long MILLIS_PER_DAY = 86_400_000;

  private final byte[] text;
  private final int end;
  private int position;
  private boolean isValid = true;

  private TimestampParser(byte[] text, int offset, int length) {
    this.text = text;
    this.position = offset;
    this.end = offset + length;
  }

  /** Returns the epoch milliseconds of the UTF-8 {@code text}, or {@link #INVALID}. */
  public static long parseEpochMillis(byte[] text, int offset, int length) {
    return new TimestampParser(text, offset, length).readTimestamp();
  }

  /** Sets the number of {@code value} from its text. Returns false if that is no timestamp. */
  static boolean parseTimestamp(Value value) {
    value.number = parseEpochMillis(value.bytes, value.offset, value.length);
    return value.number != INVALID;
  }

  private long readTimestamp() {
    int year = readNumber(4, 9999);
    boolean isExtended = skipIf('-');
    int month = readNumber(2, 12);
    isValid &= skipIf('-') == isExtended;
    int day = readNumber(2, 31);
    if (!isValid || month == 0 || day == 0 || day > Month.of(month).length(Year.isLeap(year))) {
      return INVALID;
    }
    long millis = LocalDate.of(year, month, day).toEpochDay() * MILLIS_PER_DAY;
    if (skipIf('T') || skipIf('t') || skipIf(' ')) {
      millis += readTimeMillis(isExtended) - readZoneMinutes() * MILLIS_PER_MINUTE;
    } else {
      isValid &= isExtended;
    }
    return isValid && position == end ? millis : INVALID;
  }

  private long readTimeMillis(boolean isExtended) {
    int hour = readNumber(2, 23);
    isValid &= skipIf(':') == isExtended;
    long millis = (hour * 60L + readNumber(2, 59)) * MILLIS_PER_MINUTE;
    if (isExtended ? skipIf(':') : isAtDigit()) {
      // A leap second reads as the first second of the next minute.
      millis += readNumber(2, 60) * 1000L;
      if (skipIf('.') || skipIf(',')) {
        isValid &= isAtDigit();
        for (long weight = 100; isAtDigit(); weight /= 10) {
          millis += weight * (text[position++] - '0');
        }
      }
    }
    return millis;
  }

  private int readZoneMinutes() {
    if (position == end || skipIf('Z') || skipIf('z')) {
      return 0;
    }
    boolean isNegative = skipIf('-');
    isValid &= isNegative || skipIf('+');
    int minutes = readNumber(2, 23) * 60;
    if (skipIf(':') || isAtDigit()) {
      minutes += readNumber(2, 59);
    }
    return isNegative ? -minutes : minutes;
  }

  private int readNumber(int digitCount, int maximum) {
    int number = 0;
    for (int index = 0; index < digitCount; index++) {
      if (!isAtDigit()) {
        isValid = false;
        return 0;
      }
      number = 10 * number + (text[position++] - '0');
    }
    isValid &= number <= maximum;
    return number;
  }

  private boolean isAtDigit() {
    return position < end && JsonText.isDigit(text[position]);
  }

  private boolean skipIf(char expected) {
    boolean matches = position < end && text[position] == expected;
    position += matches ? 1 : 0;
    return matches;
  }
}
