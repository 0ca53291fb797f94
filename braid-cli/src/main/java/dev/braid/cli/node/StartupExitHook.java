package dev.braid.cli.node;

/**
 * The shutdown hook of a coordinator whose node has not started. It replaces the JVM's exit code
 * for SIGTERM, which would report a complete stop of the cluster.
 */
public final class StartupExitHook extends Thread {
  private static final StartupExitHook INSTANCE = new StartupExitHook();

  private StartupExitHook() {
    super("startup-exit");
  }

  /** Uses no lambda and no library, because SIGTERM goes unreported until this returns. */
  public static void installHook() {
    try {
      Runtime.getRuntime().addShutdownHook(INSTANCE);
    } catch (IllegalStateException shutdownInProgress) {
      haltWithFailure();
    }
  }

  /** Leaves the exit code to the node's own hook, or to the command's result. */
  public static void removeHook() {
    try {
      Runtime.getRuntime().removeShutdownHook(INSTANCE);
    } catch (IllegalStateException shutdownInProgress) {
      // The JVM has already started the hook, if it was installed.
    }
  }

  @Override
  public void run() {
    haltWithFailure();
  }

  private static void haltWithFailure() {
    System.err.println(
        "braid: the coordinator was stopped during its start, and has confirmed no final checkpoints");
    Runtime.getRuntime().halt(1);
  }
}
