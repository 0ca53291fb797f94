package dev.braid.cli;

import dev.braid.cli.output.TerminalText;
import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Tells how far a long command is, if standard error is a terminal. Scripts see nothing. */
public final class Progress {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final boolean IS_ENABLED = Boolean.getBoolean("braid.errorsGoToTerminal");

  private final PrintWriter errors;
  private long printedNanos = System.nanoTime();

  public Progress(PrintWriter errors) {
    this.errors = errors;
  }

  /**
   * Prints {@code line} unless the previous one, or the start, is recent. Any thread may call it.
   */
  public synchronized void maybePrint(Supplier<String> line) {
    if (System.nanoTime() - printedNanos >= INTERVAL_NANOS) {
      printLine(line.get());
    }
  }

  public synchronized void printLine(String line) {
    printedNanos = System.nanoTime();
    if (IS_ENABLED) {
      errors.println(TerminalText.escapeControls(line));
    }
  }
}
