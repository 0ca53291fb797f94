package dev.braid.cli;

import dev.braid.cli.cluster.ClusterCommand;
import dev.braid.cli.cluster.DrainCommand;
import dev.braid.cli.demo.DemoCommand;
import dev.braid.cli.job.BackupCommand;
import dev.braid.cli.job.CancelCommand;
import dev.braid.cli.job.ExportCommand;
import dev.braid.cli.job.GetCommand;
import dev.braid.cli.job.ListCommand;
import dev.braid.cli.job.RepairCommand;
import dev.braid.cli.job.RescaleCommand;
import dev.braid.cli.job.RestartCommand;
import dev.braid.cli.job.SchemasCommand;
import dev.braid.cli.job.SqlCommand;
import dev.braid.cli.job.StatusCommand;
import dev.braid.cli.job.SubmitCommand;
import dev.braid.cli.job.TasksCommand;
import dev.braid.cli.job.TopCommand;
import dev.braid.cli.load.LoadCommand;
import dev.braid.cli.node.CaCertificateCommand;
import dev.braid.cli.node.CoordinatorCommand;
import dev.braid.cli.node.WorkerCommand;
import dev.braid.cli.output.TerminalText;
import dev.braid.cli.run.RunCommand;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The main class of {@code bin/braid}. */
@Command(
    name = "braid",
    description = "A stream processor that recovers one failed task while the others keep running.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Braid.VersionProvider.class)
public final class Braid {
  /** The JVM substitutes this for the bytes of an argument that it cannot decode. */
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          RunCommand.class,
          ClusterCommand.class,
          CoordinatorCommand.class,
          WorkerCommand.class,
          CaCertificateCommand.class,
          SubmitCommand.class,
          StatusCommand.class,
          SqlCommand.class,
          GetCommand.class,
          ExportCommand.class,
          TopCommand.class,
          ListCommand.class,
          TasksCommand.class,
          RestartCommand.class,
          BackupCommand.class,
          RescaleCommand.class,
          RepairCommand.class,
          SchemasCommand.class,
          CancelCommand.class,
          DrainCommand.class,
          LoadCommand.class,
          CommandLine.HelpCommand.class);

  private Braid() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(createCommand(arguments), arguments));
  }

  /**
   * Runs a picocli command on the standard streams, with Braid's converters and error handling.
   *
   * @return the exit code
   */
  public static int executeCommand(Object command, String... arguments) {
    return executeCommand(
        command, openWriter(FileDescriptor.out), openWriter(FileDescriptor.err), arguments);
  }

  public static int executeCommand(
      Object command, PrintWriter output, PrintWriter errors, String... arguments) {
    try {
      for (int index = 0; index < arguments.length; index++) {
        if (arguments[index].indexOf(REPLACEMENT_CHARACTER) >= 0) {
          errors.printf(
              "braid: argument %d is not valid in the locale's encoding %s; set LC_ALL to an installed locale with the terminal's encoding%n",
              index + 1, System.getProperty("native.encoding"));
          return ExitCode.USAGE;
        }
      }
      int exitCode =
          new CommandLine(command)
              .registerConverter(Duration.class, new DurationConverter())
              // A key may start with '@'.
              .setExpandAtFiles(false)
              .setOut(output)
              .setErr(errors)
              .setParameterExceptionHandler((failure, unused) -> reportUsageError(failure, errors))
              .setExecutionExceptionHandler(
                  (failure, line, parsed) -> reportFailure(failure, errors))
              .execute(arguments);
      return exitCode == ExitCode.OK && output.checkError()
          ? reportFailure(
              new CommandException(
                  "the command has succeeded, but cannot write to standard output"),
              errors)
          : exitCode;
    } finally {
      output.flush();
      errors.flush();
    }
  }

  /** Runs one of the commands of Braid on the given writers, and returns the exit code. */
  public static int executeBraid(PrintWriter output, PrintWriter errors, String... arguments) {
    return executeCommand(createCommand(arguments), output, errors, arguments);
  }

  /** Reflecting on all subcommands would take much of a short command's time. */
  private static CommandSpec createCommand(String[] arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type -> type != CommandLine.HelpCommand.class)
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    CommandLine root = new CommandLine(new Braid());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(root::addSubcommand);
    return root.getCommandSpec();
  }

  private static int reportUsageError(ParameterException failure, PrintWriter errors) {
    CommandLine command = failure.getCommandLine();
    printError(failure, errors);
    if (!UnmatchedArgumentException.printSuggestions(failure, errors)) {
      command.usage(errors);
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, PrintWriter errors) {
    printError(failure, errors);
    if (System.getenv("BRAID_DEBUG") != null) {
      failure.printStackTrace(errors);
    }
    return ExitCode.SOFTWARE;
  }

  private static void printError(Exception failure, PrintWriter errors) {
    boolean isForUser =
        failure instanceof CommandException || failure instanceof ParameterException;
    String message = isForUser ? String.valueOf(failure.getMessage()) : failure.toString();
    ("braid: " + message).lines().map(TerminalText::escapeControls).forEach(errors::println);
  }

  private static PrintWriter openWriter(FileDescriptor descriptor) {
    return new Utf8Writer(new FileOutputStream(descriptor));
  }

  /** Reads the version from the jar's manifest. */
  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Braid.class.getPackage().getImplementationVersion();
      return new String[] {"braid " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
