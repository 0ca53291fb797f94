package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.store.RecordedVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateVersionFileTest {
  private static final String STORAGE = "file:///a store";

  @TempDir Path directory;
  private final List<Runnable> writes = new ArrayList<>();

  @Test
  void oneWriteStoresTheLastVersionForTheSameStoreOnly() throws IOException {
    StateVersionFile file = openFile(STORAGE);
    file.recordVersion(-7, 1);
    file.recordVersion(-7, 2);

    assertThat(writes).hasSize(1);
    writes.get(0).run();

    assertThat(openFile(STORAGE).loadVersion())
        .contains(new RecordedVersion(-7, 2, directory.resolve("state-version").toString()));
    assertThat(openFile("file:///copy").loadVersion()).isEmpty();
  }

  @Test
  void missingOrMalformedFileHasNoVersion() throws IOException {
    assertThat(openFile(STORAGE).loadVersion()).isEmpty();
    Files.writeString(directory.resolve("state-version"), "x y " + STORAGE + "\n");
    assertThat(openFile(STORAGE).loadVersion()).isEmpty();
  }

  private StateVersionFile openFile(String storage) {
    return new StateVersionFile(directory, storage, writes::add);
  }
}
