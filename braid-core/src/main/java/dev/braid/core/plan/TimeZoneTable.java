package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rules of some time zones, as the JDK had them when a view was created. They are stored with
 * the plan, because another JDK would otherwise change a replay (R1). It is thread-safe.
 */
public final class TimeZoneTable {
  private final String encodedRules;

  /** Decoded on first use, and shared by all tasks that have this plan. */
  private volatile @Nullable Map<String, ZoneRules> rulesByName;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  TimeZoneTable(String encodedRules) {
    this.encodedRules = encodedRules;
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
    return new TimeZoneTable(TimeZoneCodec.encodeRules(rules));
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
