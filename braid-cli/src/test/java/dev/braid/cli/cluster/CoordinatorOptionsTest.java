package dev.braid.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cli.CommandException;
import dev.braid.cli.DurationConverter;
import dev.braid.core.control.CoordinatorSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CoordinatorOptionsTest {
  private static final CoordinatorSettings CHANGED =
      new CoordinatorSettings(false, 5 << 20, 7, false, 1500, true);

  @Test
  void formattedArgumentsYieldTheSameSettings() {
    assertThat(
            parseArguments(
                CoordinatorOptions.formatArguments(CHANGED), CoordinatorSettings.DEFAULT))
        .isEqualTo(CHANGED);
    assertThat(
            parseArguments(
                CoordinatorOptions.formatArguments(CoordinatorSettings.DEFAULT), CHANGED))
        .isEqualTo(CoordinatorSettings.DEFAULT);
  }

  @Test
  void omittedOptionsKeepTheirValues() {
    assertThat(parseArguments(List.of("--no-standbys"), CHANGED))
        .isEqualTo(CHANGED.withStandbys(false));
  }

  @Test
  void zeroRequestRateIsRefused() {
    assertThatThrownBy(() -> parseArguments(List.of("--store-requests=0"), CHANGED))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("requests a second must be from 1");
  }

  private static CoordinatorSettings parseArguments(
      List<String> arguments, CoordinatorSettings base) {
    CoordinatorOptions options = new CoordinatorOptions();
    new CommandLine(options)
        .registerConverter(Duration.class, new DurationConverter())
        .parseArgs(arguments.toArray(String[]::new));
    return options.overrideSettings(base);
  }
}
