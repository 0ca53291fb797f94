package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of some time zones, as the JDK had them when a view was created. They are stored with
 * the plan, because another JDK would otherwise change a replay (R1). It is thread-safe.
 */
public final class TimeZoneTable {
  /** The table of one zone is shorter, and that of all zones has about 35,000 characters. */
  private static final int MIN_SHARED_LENGTH = 8192;

  private static final int MAX_SHARED_TABLE_COUNT = 4;

  /**
   * The decoded rules of all zones take over 1 MB, so equal tables are one instance. This has the
   * latest ones, of which each version of the JDK's rules gives one. No result depends on it.
   */
  private static final AtomicReference<List<TimeZoneTable>> SHARED_TABLES =
      new AtomicReference<>(List.of());

  private final String encodedRules;

  /** Decoded on first use, and shared by all plans with these rules. */
  private volatile @Nullable Map<String, ZoneRules> rulesByName;

  private TimeZoneTable(String encodedRules) {
    this.encodedRules = encodedRules;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static TimeZoneTable internTable(String encodedRules) {
    TimeZoneTable table = new TimeZoneTable(encodedRules);
    if (encodedRules.length() < MIN_SHARED_LENGTH) {
      return table;
    }
    List<TimeZoneTable> tables =
        SHARED_TABLES.updateAndGet(
            shared ->
                shared.contains(table)
                    ? shared
                    : Stream.concat(Stream.of(table), shared.stream())
                        .limit(MAX_SHARED_TABLE_COUNT)
                        .toList());
    return tables.get(tables.indexOf(table));
  }

  /** Returns the time whose fields in UTC are those of {@code epochMillis} under {@code rules}. */
  public static long convertToLocalMillis(ZoneRules rules, long epochMillis) {
    return epochMillis
        + 1000L * rules.getOffset(Instant.ofEpochMilli(epochMillis)).getTotalSeconds();
  }

  /** Returns this JDK's zones, without abbreviations, on whose offsets SQL dialects disagree. */
  public static List<String> listZoneNames() {
    return ZoneId.getAvailableZoneIds().stream()
        .filter(name -> name.contains("/") || name.equals("UTC") || name.equals("GMT"))
        .sorted()
        .toList();
  }

  /** Copies the rules of some of {@link #listZoneNames} from this JDK. */
  public static TimeZoneTable captureZones(List<String> names) {
    Map<String, ZoneRules> rules = new LinkedHashMap<>();
    names.forEach(name -> rules.put(name.toLowerCase(Locale.ROOT), ZoneId.of(name).getRules()));
    return internTable(TimeZoneCodec.encodeRules(rules));
  }

  /** Returns the rules of the zone {@code name}, in any letter case, or null. */
  public @Nullable ZoneRules findRules(String name) {
    Map<String, ZoneRules> rules = rulesByName;
    if (rules == null) {
      rules = TimeZoneCodec.decodeRules(encodedRules);
      rulesByName = rules;
    }
    return rules.get(name.toLowerCase(Locale.ROOT));
  }

  @JsonValue
  public String getEncodedRules() {
    return encodedRules;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TimeZoneTable table && encodedRules.equals(table.encodedRules);
  }

  @Override
  public int hashCode() {
    return encodedRules.hashCode();
  }
}
