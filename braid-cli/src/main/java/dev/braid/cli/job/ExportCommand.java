package dev.braid.cli.job;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Progress;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.ExportedPage;
import dev.braid.cli.cluster.ClientOptions;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid export}. */
@Command(
    name = "export",
    description = "Prints every row of a view as a JSON line, in no particular order.")
public final class ExportCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "VIEW")
  private String view;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continue where a failed export has stopped.")
  private @Nullable String cursor;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description =
          "How long to wait for a page whose task is recovering. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;

  private long rowCount;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    PrintWriter output = spec.commandLine().getOut();
    Progress progress = new Progress(spec.commandLine().getErr());
    ExportedPage page = getPage(client);
    while (true) {
      String expectedCursor = page.peekNextCursor();
      CompletableFuture<@Nullable ExportedPage> nextPage = prefetchPage(client, expectedCursor);
      ExportedPage.Lines lines = formatLines(page);
      output.write(lines.text());
      if (output.checkError()) {
        throw new CommandException("cannot write to standard output");
      }
      rowCount += lines.rowCount();
      progress.maybePrint(() -> "Exported " + rowCount + " rows");
      cursor = lines.nextCursor();
      if (cursor == null) {
        return;
      }
      ExportedPage prefetched = cursor.equals(expectedCursor) ? nextPage.join() : null;
      page = prefetched != null ? prefetched : getPage(client);
    }
  }

  /** Completes with null after a failure, which {@link #getPage} then retries or reports. */
  private CompletableFuture<@Nullable ExportedPage> prefetchPage(
      BraidClient client, @Nullable String pageCursor) {
    return pageCursor == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.<@Nullable ExportedPage>supplyAsync(
                () -> client.exportPage(job, view, pageCursor))
            .exceptionally(failure -> null);
  }

  private ExportedPage.Lines formatLines(ExportedPage page) {
    try {
      return page.formatLines();
    } catch (ApiException failure) {
      throw describeFailure(failure);
    }
  }

  private ExportedPage getPage(BraidClient client) {
    Deadline deadline = new Deadline(timeout);
    while (true) {
      try {
        return client.exportPage(job, view, cursor);
      } catch (ApiException failure) {
        if (failure.getStatusCode() != HttpURLConnection.HTTP_UNAVAILABLE
            || !deadline.waitForRetry()) {
          throw describeFailure(failure);
        }
      }
    }
  }

  private CommandException describeFailure(ApiException failure) {
    return cursor == null
        ? failure
        : new CommandException(
            "%s. The export is incomplete after %d rows: continue it with --cursor %s"
                .formatted(failure.getMessage(), rowCount, cursor),
            failure);
  }
}
