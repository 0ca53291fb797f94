package dev.braid.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.output.OutputOptions;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code braid cluster fence}. */
@Command(
    name = "fence",
    description =
        "Declares that all replaced coordinators have ended, so that the tasks which wait for them recover. If they still run, reads can return outdated rows.")
final class FenceCommand implements Runnable {
  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    JsonNode reply = clientOptions.openClient().fenceCluster();
    List<String> ids = new ArrayList<>();
    reply.required("admitted_coordinators").forEach(id -> ids.add(id.asText()));
    String message =
        ids.isEmpty()
            ? "No coordinator waits for its admission."
            : "Admitted " + String.join(", ", ids) + ".";
    outputOptions.printResult(reply, output -> output.println(message));
  }
}
