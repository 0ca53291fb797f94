package dev.braid.blackbox.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A history's directory has one JSON Lines file for each type of entry. */
public final class HistoryFiles {
  static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static final Map<Class<? extends Record>, String> FILE_NAMES =
      Map.ofEntries(
          Map.entry(Event.class, "events.jsonl"),
          Map.entry(InputRecord.class, "input-records.jsonl"),
          Map.entry(InputTransaction.class, "transactions.jsonl"),
          Map.entry(Observation.class, "observations.jsonl"),
          Map.entry(ViewObservation.class, "view-observations.jsonl"),
          Map.entry(ExpiredCountSample.class, "expired-counts.jsonl"),
          Map.entry(TaskSample.class, "tasks.jsonl"),
          Map.entry(RejectedCountSample.class, "rejected-counts.jsonl"),
          Map.entry(KeyPath.class, "paths.jsonl"),
          Map.entry(Stall.class, "stalls.jsonl"),
          Map.entry(Fault.class, "faults.jsonl"),
          Map.entry(Ending.class, "ending.jsonl"));

  private HistoryFiles() {}

  /** Reads the history in {@code directory}, and adds the faults in {@code faultFiles}. */
  public static History readHistory(Path directory, List<Path> faultFiles) throws IOException {
    List<Ending> endings = readEntries(directory, Ending.class);
    if (endings.isEmpty()) {
      throw new IOException("The history in " + directory + " is incomplete: it has no ending");
    }
    List<Fault> faults = new ArrayList<>(readEntries(directory, Fault.class));
    for (Path faultFile : faultFiles) {
      faults.addAll(readFile(faultFile, Fault.class));
    }
    return new History(
        readEntries(directory, Event.class),
        readEntries(directory, InputRecord.class),
        readEntries(directory, InputTransaction.class),
        readEntries(directory, Observation.class),
        readEntries(directory, ViewObservation.class),
        readEntries(directory, ExpiredCountSample.class),
        readEntries(directory, TaskSample.class),
        readEntries(directory, RejectedCountSample.class),
        readEntries(directory, KeyPath.class),
        readEntries(directory, Stall.class),
        faults,
        endings.get(0));
  }

  private static <T> List<T> readEntries(Path directory, Class<T> type) throws IOException {
    return readFile(directory.resolve(Objects.requireNonNull(FILE_NAMES.get(type))), type);
  }

  private static <T> List<T> readFile(Path file, Class<T> type) throws IOException {
    // With a parser of its own, the reader does not take an entry's array for a list of entries.
    try (MappingIterator<T> entries =
        JSON.readerFor(type).readValues(JSON.createParser(Files.newInputStream(file)))) {
      return entries.readAll();
    }
  }
}
