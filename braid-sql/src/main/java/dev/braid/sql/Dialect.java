package dev.braid.sql;

import dev.braid.core.plan.TimestampUnit;
import dev.braid.core.plan.ViewPlan;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of the expressions that differ between language versions. A stored view resumes only
 * if its text compiles to the stored plan, so a released version never changes.
 *
 * @param languageVersion a {@link dev.braid.core.plan.ViewPlan#languageVersion}
 * @param timestampUnit that of the source when the view was created
 */
record Dialect(int languageVersion, @Nullable TimestampUnit timestampUnit, TimeZones timeZones) {
  static final int INITIAL_VERSION = 0;
  static final int POSTGRES_CONVERSIONS_VERSION = 1;
  static final int MONOTONIC_DISTINCT_VERSION = 2;
  static final int POSTGRES_TIME_ROUNDING_VERSION = ViewPlan.V3_RULES_LANGUAGE_VERSION + 1;
  static final int CURRENT_VERSION = ViewPlan.V6_RULES_LANGUAGE_VERSION;

  /** Creates the dialect of a view that is not stored. */
  Dialect(int languageVersion, @Nullable TimestampUnit timestampUnit) {
    this(languageVersion, timestampUnit, new TimeZones(null));
  }

  /** Returns whether quotients and conversions to and from text follow PostgreSQL. */
  boolean hasPostgresConversions() {
    return languageVersion >= POSTGRES_CONVERSIONS_VERSION;
  }

  boolean hasMonotonicDistinctCounts() {
    return languageVersion >= MONOTONIC_DISTINCT_VERSION;
  }

  boolean hasPostgresTimeRounding() {
    return languageVersion >= POSTGRES_TIME_ROUNDING_VERSION;
  }

  boolean refusesNotAfterConcatenation() {
    return languageVersion > MONOTONIC_DISTINCT_VERSION;
  }

  boolean refusesConversionOfLocalWindows() {
    return languageVersion >= ViewPlan.EXACT_MERGE_LANGUAGE_VERSION;
  }

  /** Returns whether a CAST from BIGINT to TIMESTAMP detects the unit, as a column does. */
  boolean detectsEpochUnit() {
    return languageVersion > INITIAL_VERSION && timestampUnit != TimestampUnit.MILLISECONDS;
  }
}
