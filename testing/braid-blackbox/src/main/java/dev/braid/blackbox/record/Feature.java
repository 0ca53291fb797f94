package dev.braid.blackbox.record;

import java.util.Locale;

/** What a run can check beside the main view and its result topic. */
public enum Feature {
  WINDOWS,
  EXPORT,
  ADDED_VIEW,
  ADDED_SINK;

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
