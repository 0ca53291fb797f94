package dev.braid.systemtests.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** A cluster directory that a released version wrote. scripts/record-stored-sample makes one. */
final class StoredSample {
  private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/stored-samples");
  static final Path EXTENDED_JOB = SAMPLE_DIRECTORY.resolve("extended.sql").toAbsolutePath();
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:([0-9]{5})");

  private StoredSample() {}

  /** Unpacks the sample of {@code release}, and returns its broker, which is not started. */
  static KafkaBroker unpackSample(String release, Path directory)
      throws IOException, InterruptedException {
    Path archive = SAMPLE_DIRECTORY.resolve(release + ".tar.gz").toAbsolutePath();
    Files.createDirectories(directory);
    Process tar =
        new ProcessBuilder("tar", "-xzf", archive.toString()).directory(directory.toFile()).start();
    assertThat(tar.waitFor()).as("exit code of tar for %s", archive).isZero();
    return new KafkaBroker(directory.resolve("kafka-0"), List.of(moveToFreePorts(directory)), 0);
  }

  /** Starts the unpacked sample in the directory "cluster", as an upgrade onto new machines. */
  static void startCluster(BraidScript braid) {
    braid.runCommand("cluster", "up", "--dir", "cluster").expectSuccess();
    braid.runCommand("cluster", "fence").expectSuccess();
  }

  /** The recorded ports may be in use. Returns the new address of the last node, the broker. */
  private static BrokerAddress moveToFreePorts(Path directory) throws IOException {
    Path layoutFile = directory.resolve("layout.json");
    JsonNode layout = Json.MAPPER.readTree(layoutFile.toFile());
    JsonNode nodes = layout.get("nodes");
    List<BrokerAddress> addresses = BrokerAddress.allocateLoopback(nodes.size());
    Map<Integer, Integer> newPorts = new HashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      ObjectNode node = (ObjectNode) nodes.get(index);
      BrokerAddress address = addresses.get(index);
      newPorts.put(node.get("client_port").asInt(), address.port());
      newPorts.put(node.get("peer_port").asInt(), address.controllerPort());
      node.put("client_port", address.port()).put("peer_port", address.controllerPort());
    }
    Json.MAPPER.writeValue(layoutFile.toFile(), layout);
    replacePorts(directory.resolve("storage/cluster/state"), newPorts);
    return addresses.get(nodes.size() - 1);
  }

  /** Changes only the ports' digits and the final checksum, without the code under test. */
  private static void replacePorts(Path stateFile, Map<Integer, Integer> newPorts)
      throws IOException {
    String original = Files.readString(stateFile, ISO_8859_1);
    byte[] content =
        ADDRESS
            .matcher(original)
            .replaceAll(match -> "127.0.0.1:" + newPorts.get(Integer.valueOf(match.group(1))))
            .getBytes(ISO_8859_1);
    assertThat(content).hasSize(original.length());
    int bodyLength = content.length - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, bodyLength);
    ByteBuffer.wrap(content)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(bodyLength, (int) checksum.getValue());
    Files.write(stateFile, content);
  }
}
