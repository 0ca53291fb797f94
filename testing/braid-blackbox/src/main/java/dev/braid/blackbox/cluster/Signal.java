package dev.braid.blackbox.cluster;

import java.io.IOException;

/** The signals that the JDK cannot send. */
public enum Signal {
  STOP,
  CONT;

  public void sendToProcess(long pid) throws IOException, InterruptedException {
    String command = "kill -" + name() + " " + pid;
    int exitCode = new ProcessBuilder("sh", "-c", command).start().waitFor();
    if (exitCode != 0) {
      throw new IOException("'" + command + "' exited with code " + exitCode);
    }
  }
}
