package dev.braid.benchmarks.plot;

import dev.braid.benchmarks.freshness.FreshnessSeries;
import dev.braid.cli.CommandException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A row of a {@link FreshnessSeries}. Names have no character that XML would need escaped. */
record SeriesPoint(
    String engine, String fault, int timeMillis, int onPathMillis, int offPathMillis) {
  private static final Pattern ROW =
      Pattern.compile("([a-z-]+),([a-z-]+),(-?[0-9]{1,8}),([0-9]{1,8}),([0-9]{1,8})");

  static SeriesPoint parseRow(String row) {
    Matcher fields = ROW.matcher(row);
    if (!fields.matches()) {
      throw new CommandException(
          "the series has the row '" + row + "', expected " + FreshnessSeries.HEADER);
    }
    return new SeriesPoint(
        fields.group(1),
        fields.group(2),
        Integer.parseInt(fields.group(3)),
        Integer.parseInt(fields.group(4)),
        Integer.parseInt(fields.group(5)));
  }
}
