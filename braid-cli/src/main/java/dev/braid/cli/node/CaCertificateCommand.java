package dev.braid.cli.node;

import dev.braid.cli.CommandException;
import dev.braid.cli.SecretSource;
import dev.braid.server.security.ClusterAuthority;
import dev.braid.server.security.Secret;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid ca-certificate}. */
@Command(
    name = "ca-certificate",
    description = "Prints the certificate by which HTTP clients verify the nodes. It is public.")
public final class CaCertificateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--cluster-secret-file",
      paramLabel = "PATH",
      description = "Default: BRAID_CLUSTER_SECRET_FILE, or the value of BRAID_CLUSTER_SECRET.")
  private @Nullable Path secretFile;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    List<Secret> secrets = SecretSource.CLUSTER_SECRET.readSecrets(secretFile, System.getenv());
    if (secrets.isEmpty()) {
      throw new CommandException("pass --cluster-secret-file, or set BRAID_CLUSTER_SECRET");
    }
    for (Secret secret : secrets) {
      spec.commandLine().getOut().print(new ClusterAuthority(secret).formatCertificate());
    }
    return ExitCode.OK;
  }
}
