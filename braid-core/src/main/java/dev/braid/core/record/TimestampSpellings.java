package dev.braid.core.record;

import dev.braid.core.plan.InputRules;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Parses ISO 8601, and rewrites other unambiguous spellings of a time to it. The grammar is fixed
 * and uses no locale data and no time zone database, because those differ between JDKs (R1).
 */
public final class TimestampSpellings {
  private static final int MAX_TEXT_BYTES = 128;
  private static final List<String> MONTH_PREFIXES =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

  private static final String WEEKDAY =
      "(?:(?:mon|tue|wed|thu|fri|sat|sun|(?:mon|tues|wednes|thurs|fri|satur|sun)day),? )?";
  private static final String MONTH_NAME =
      "(?<month>jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
          + "|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";
  private static final String YEAR = "(?<year>\\d{4})";
  private static final String DAY = "(?<day>\\d\\d?)";
  private static final String SECOND = "(?<second>\\d\\d(?:[.,]\\d+)?)";
  private static final String MERIDIEM = "(?: ?(?<meridiem>[ap])m)?";
  private static final String TIME =
      "(?<hour>\\d\\d?):(?<minute>\\d\\d)(?::" + SECOND + ")?" + MERIDIEM;

  /** After a numeric offset, the name of a zone adds nothing and is ignored. */
  private static final String ZONE =
      "(?: ?(?:z|utc?|gmt))?(?:\\[(?:etc/)?(?:utc|gmt)\\]"
          + "| ?(?<sign>[+-])(?<zoneHour>\\d\\d|\\d(?!\\d))(?::?(?<zoneMinute>\\d\\d))?"
          + "(?: ?\\[[\\w/+:-]+\\]| \\([^()]+\\)| [a-z]{3,5}(?:/[\\w/+-]+)?| [a-z]+/[\\w/+-]+)?)?";

  private static final String OPTIONAL_TIME = "(?:(?:t|:|,? +| at )" + TIME + ZONE + ")?";

  private static final List<Pattern> SPELLINGS =
      Stream.of(
              // 2027/01/06 13:00:00 +0100
              YEAR + "[-/.](?<month>\\d\\d?)[-/.]" + DAY + OPTIONAL_TIME,
              // Wed, 06 Jan 2027 12:00:00 GMT
              WEEKDAY + DAY + "[ /-]" + MONTH_NAME + "[ /-]" + YEAR + OPTIONAL_TIME,
              // Jan 6, 2027, 12:00:00 PM
              WEEKDAY + MONTH_NAME + " +" + DAY + ",? " + YEAR + OPTIONAL_TIME,
              // Wed Jan  6 12:00:00 UTC 2027
              WEEKDAY + MONTH_NAME + " +" + DAY + " " + TIME + ZONE + " " + YEAR,
              // 20270106120000
              "(?<year>(?:19|20)\\d\\d)(?<month>\\d\\d)(?<day>\\d\\d)"
                  + "(?:[t ]?(?<hour>\\d\\d)(?<minute>\\d\\d)"
                  + (SECOND + MERIDIEM + ZONE + ")?"))
          .map(Pattern::compile)
          .toList();

  private static final Pattern AMBIGUOUS_DATE = Pattern.compile("\\d\\d?[-/.]\\d\\d?[-/.]\\d\\d");

  private TimestampSpellings() {}

  /** Returns the epoch milliseconds of {@code text}, or {@link TimestampParser#INVALID}. */
  public static long parseEpochMillis(String text) {
    Value value = new Value();
    value.setText(text);
    return parseTimestamp(value, InputRules.V3) ? value.number : TimestampParser.INVALID;
  }

  /** Sets the number of {@code value} from its text. Returns false if that is no timestamp. */
  static boolean parseTimestamp(Value value, InputRules rules) {
    return TimestampParser.parseTimestamp(value) || parseOtherSpelling(value, rules);
  }

  /** Returns whether the text starts with a date such as 01/06/2027. */
  static boolean isAmbiguousDate(Value value) {
    return value.length <= MAX_TEXT_BYTES
        && AMBIGUOUS_DATE.matcher(value.decodeText().trim()).lookingAt();
  }

  /** Like {@link #parseTimestamp}, for a text that {@link TimestampParser} has refused. */
  static boolean parseOtherSpelling(Value value, InputRules rules) {
    if (value.length > MAX_TEXT_BYTES) {
      return false;
    }
    // Newer locale data puts a narrow no-break space before AM and PM.
    String text = value.decodeText().replace('\u202F', ' ').trim().toLowerCase(Locale.ROOT);
    if (rules.isAtLeast(InputRules.V3)) {
      // ZonedDateTime writes an offset of zero as "Z", also before the name of a region.
      text = text.replace("z[", "+00[");
    }
    for (Pattern spelling : SPELLINGS) {
      Matcher parts = spelling.matcher(text);
      if (parts.matches() && hasValidHour(parts)) {
        byte[] iso = JsonText.encodeUtf8(formatIso8601(parts));
        value.number = TimestampParser.parseEpochMillis(iso, 0, iso.length);
        return value.number != TimestampParser.INVALID;
      }
    }
    return false;
  }

  private static boolean hasValidHour(Matcher parts) {
    return parts.group("meridiem") == null || Integer.parseInt(parts.group("hour")) <= 12;
  }

  private static String formatIso8601(Matcher parts) {
    String month = parts.group("month");
    if (month.length() > 2) {
      month = Integer.toString(1 + MONTH_PREFIXES.indexOf(month.substring(0, 3)));
    }
    StringBuilder iso = new StringBuilder(parts.group("year"));
    appendField("-", month, iso);
    appendField("-", parts.group("day"), iso);
    String hour = parts.group("hour");
    if (hour == null) {
      return iso.toString();
    }
    String meridiem = parts.group("meridiem");
    if (meridiem != null) {
      hour = Integer.toString(Integer.parseInt(hour) % 12 + (meridiem.equals("p") ? 12 : 0));
    }
    appendField("T", hour, iso);
    appendField(":", parts.group("minute"), iso);
    appendField(":", Objects.requireNonNullElse(parts.group("second"), "0"), iso);
    if (parts.group("sign") != null) {
      appendField(parts.group("sign"), parts.group("zoneHour"), iso);
      appendField(":", Objects.requireNonNullElse(parts.group("zoneMinute"), "0"), iso);
    }
    return iso.toString();
  }

  private static void appendField(String separator, String digits, StringBuilder iso) {
    iso.append(separator).append(digits.length() == 1 ? "0" : "").append(digits);
  }
}
