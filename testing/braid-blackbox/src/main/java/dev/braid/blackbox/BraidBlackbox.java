package dev.braid.blackbox;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of bin/braid-blackbox. */
@Command(
    name = "braid-blackbox",
    description = "Records what clients send and get under faults, and checks the promises.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      RunCommand.class,
      ScenarioCommand.class,
      RecordCommand.class,
      CheckCommand.class
    })
public final class BraidBlackbox {
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,9})(ms|s|m|h)");

  private BraidBlackbox() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BraidBlackbox())
            .registerConverter(Duration.class, BraidBlackbox::parseDuration)
            .execute(arguments));
  }

  private static Duration parseDuration(String text) {
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException("'" + text + "' is no duration such as 500ms, 30s or 5m");
    }
    return parts.group(2).equals("ms")
        ? Duration.ofMillis(Long.parseLong(parts.group(1)))
        : Duration.parse("PT" + text);
  }
}
