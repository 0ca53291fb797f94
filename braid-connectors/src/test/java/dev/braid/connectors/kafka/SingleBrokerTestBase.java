package dev.braid.connectors.kafka;

import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives all tests of a subclass one broker. */
abstract class SingleBrokerTestBase {
  @TempDir static Path directory;
  static KafkaFixture fixture;

  @BeforeAll
  static void startKafka() throws IOException {
    fixture = new KafkaFixture(LocalKafka.startCluster(directory, 1));
  }

  @AfterAll
  static void stopKafka() throws IOException {
    fixture.close();
  }
}
