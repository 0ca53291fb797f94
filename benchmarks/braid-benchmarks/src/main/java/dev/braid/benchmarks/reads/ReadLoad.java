package dev.braid.benchmarks.reads;

import dev.braid.cli.CommandException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A rate of requests. A request with one key is a GET, and any other a batch. */
record ReadLoad(int requestsPerSecond, int keysPerRequest) {
  private static final Pattern SYNTAX = Pattern.compile("([1-9][0-9]{0,6})x([1-9][0-9]{0,3})");

  static ReadLoad parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new CommandException("--loads has '" + text + "', expected RATExKEYS");
    }
    return new ReadLoad(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  @Override
  public String toString() {
    return requestsPerSecond + "x" + keysPerRequest;
  }
}
