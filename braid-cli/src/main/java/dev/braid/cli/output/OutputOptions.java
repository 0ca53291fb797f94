package dev.braid.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Chooses between text for people and JSON for scripts. */
public final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(names = "--json", description = "Print one line of JSON.")
  private boolean isJson;

  /** Prints {@code json} with {@code --json}, and calls {@code textPrinter} without it. */
  public void printResult(JsonNode json, Consumer<PrintWriter> textPrinter) {
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(TerminalText.formatJson(json));
    } else {
      textPrinter.accept(output);
    }
  }
}
