package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.stream.Collectors;

/** Sends signals for which Java has no method, such as {@code STOP}. */
public final class ProcessSignals {
  private ProcessSignals() {}

  public static void sendSignal(List<ProcessHandle> processes, String signalName) {
    String pids =
        processes.stream()
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    if (pids.isEmpty()) {
      return;
    }
    try {
      // The shell's built-in exists where the program kill does not. It fails if a node has exited.
      new ProcessBuilder("/bin/sh", "-c", "kill -s " + signalName + " " + pids)
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new CommandException("cannot send SIG" + signalName + " to " + pids + ": " + e, e);
    }
  }
}
