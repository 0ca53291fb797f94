package dev.braid.localkafka;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The Kafka release that runs a broker. See journal/bugs/kafka-exposes-aborted-records.md. */
public enum BrokerRelease {
  /** The release of Braid's Kafka client, 4.4.0. It can lose transaction markers (KAFKA-20734). */
  CLASS_PATH,

  /** Kafka 4.2.2, which loses no markers. It cannot open a directory that 4.4.0 has formatted. */
  BUNDLED;

  /** The artifacts that this module's pom.xml copies into the resources. */
  private static final List<String> ARTIFACT_IDS =
      List.of(
          "kafka_2.13",
          "kafka-clients",
          "kafka-coordinator-common",
          "kafka-group-coordinator",
          "kafka-group-coordinator-api",
          "kafka-metadata",
          "kafka-raft",
          "kafka-server",
          "kafka-server-common",
          "kafka-share-coordinator",
          "kafka-storage",
          "kafka-storage-api",
          "kafka-tools-api",
          "kafka-transaction-coordinator");

  /** Returns the broker's class path. Bundled jars are extracted into {@code libraryDirectory}. */
  List<Path> prepareClassPath(Path libraryDirectory) throws IOException {
    List<Path> classPath = new ArrayList<>(DetachedJvm.listOwnClassPath());
    if (this == BUNDLED) {
      classPath.removeIf(BrokerRelease::isKafkaJar);
      Files.createDirectories(libraryDirectory);
      for (String artifactId : ARTIFACT_IDS) {
        classPath.add(0, extractJar(artifactId + ".jar", libraryDirectory));
      }
    }
    return classPath;
  }

  private static boolean isKafkaJar(Path entry) {
    String fileName = String.valueOf(entry.getFileName());
    return ARTIFACT_IDS.stream().anyMatch(artifactId -> fileName.startsWith(artifactId + "-"));
  }

  private static Path extractJar(String fileName, Path libraryDirectory) throws IOException {
    try (InputStream resource = BrokerRelease.class.getResourceAsStream("bundled/" + fileName)) {
      if (resource == null) {
        throw new IOException("braid-local-kafka lacks the resource bundled/" + fileName);
      }
      Path jarFile = libraryDirectory.resolve(fileName);
      Files.copy(resource, jarFile, REPLACE_EXISTING);
      return jarFile;
    }
  }
}
