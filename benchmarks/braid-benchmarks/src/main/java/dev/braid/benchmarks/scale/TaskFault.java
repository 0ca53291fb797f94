package dev.braid.benchmarks.scale;

import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A restart of one task of the measured job, {@code second} seconds after the load's start. */
record TaskFault(int second, String target, Duration hold) {
  static final class Converter implements ITypeConverter<TaskFault> {
    @Override
    public TaskFault convert(String text) {
      if (!text.matches("\\d{1,6}:[^:]+:\\d{1,6}")) {
        throw new TypeConversionException(
            "expected SECOND:TASK:HOLD_SECONDS, but got '" + text + "'");
      }
      String[] fields = text.split(":", -1);
      return new TaskFault(
          Integer.parseInt(fields[0]), fields[1], Duration.ofSeconds(Integer.parseInt(fields[2])));
    }
  }

  /** Returns the fault that it has injected. */
  LoggedFault restartTask(BraidClient client, String job, String hotKey) {
    String task = resolveTask(() -> client.getPath(job, View.SELLERS.getViewName(), hotKey));
    long startMillis = System.currentTimeMillis();
    client.restartTask(job, task, hold);
    return new LoggedFault(
        (hold.isZero() ? "restart " : "hold ") + task,
        startMillis,
        System.currentTimeMillis() + hold.toMillis(),
        Set.of(),
        Set.of(task),
        /* isGlobal= */ false,
        /* hitsKafka= */ false);
  }

  private String resolveTask(Supplier<KeyPath> hotKeyPath) {
    return switch (target) {
      case "hot-owner" -> hotKeyPath.get().owner();
      case "hot-partial" ->
          hotKeyPath.get().partials().stream()
              .findFirst()
              .orElseThrow(
                  () ->
                      new CommandException(
                          "the hottest seller has no partial task at second " + second));
      default -> target;
    };
  }
}
