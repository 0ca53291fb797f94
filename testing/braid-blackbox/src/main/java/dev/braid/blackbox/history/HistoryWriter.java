package dev.braid.blackbox.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Appends entries to the files of a new history. Thread-safe. */
public final class HistoryWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final Map<Class<?>, OutputStream> files = new HashMap<>();

  public HistoryWriter(Path directory) throws IOException {
    Files.createDirectories(directory);
    for (var entry : HistoryFiles.FILE_NAMES.entrySet()) {
      OutputStream file =
          Files.newOutputStream(directory.resolve(entry.getValue()), StandardOpenOption.CREATE_NEW);
      files.put(entry.getKey(), new BufferedOutputStream(file, BUFFER_BYTES));
    }
  }

  public void appendEntry(Record entry) {
    OutputStream file = Objects.requireNonNull(files.get(entry.getClass()));
    try {
      byte[] line = HistoryFiles.JSON.writeValueAsBytes(entry);
      synchronized (file) {
        file.write(line);
        file.write('\n');
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    for (OutputStream file : files.values()) {
      file.close();
    }
  }
}
