package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;
import java.util.List;

/**
 * Merges adjacent runs into one, holding one segment of each input and one of the output. Input 0
 * is the newest. One thread at a time may use it.
 */
public final class RunMerger {
  private final RowMerger merger;
  private final boolean includesOldestRun;
  private final RunBuilder output;
  private final Input[] inputs;
  private final long[] mergedValue;
  private final long[] entryValue;
  private final ByteWriter mergedEntry = new ByteWriter();
  private final EntryWriter mergedEntryWriter = new EntryWriter(mergedEntry);

  private static final class Input {
    EntryCursor cursor = new EntryCursor(new byte[0], 0, 0);
    long hash;
    boolean hasEntry;
    boolean isLastSegment;

    void advanceEntry() {
      hasEntry = cursor.advanceEntry();
      hash = hasEntry ? cursor.hashKey() : 0;
    }

    boolean isSegmentNeeded() {
      return !hasEntry && !isLastSegment;
    }

    int compareEntries(Input other) {
      return hash != other.hash ? Long.compare(hash, other.hash) : cursor.compareKeys(other.cursor);
    }
  }

  /** If {@code includesOldestRun}, a delta without an older entry becomes a whole value. */
  public RunMerger(
      RowMerger merger,
      int inputCount,
      boolean includesOldestRun,
      int segmentBytes,
      int blockBytes) {
    this.merger = merger;
    this.includesOldestRun = includesOldestRun;
    this.output = new RunBuilder(segmentBytes, blockBytes);
    this.inputs = new Input[inputCount];
    Arrays.setAll(inputs, input -> new Input());
    this.mergedValue = new long[merger.getWidth()];
    this.entryValue = new long[merger.getWidth()];
  }

  public boolean isSegmentNeeded(int input) {
    return inputs[input].isSegmentNeeded();
  }

  /** Supplies the blocks of an input's next segment. */
  public void addSegment(int input, EntryCursor entries, boolean isLastSegment) {
    inputs[input].cursor = entries;
    inputs[input].isLastSegment = isLastSegment;
    inputs[input].advanceEntry();
  }

  /** Returns whether {@link #mergeEntries} has consumed all input. */
  public boolean isFinished() {
    return Arrays.stream(inputs).allMatch(input -> !input.hasEntry && input.isLastSegment);
  }

  /**
   * Merges until an input needs its next segment, an output segment is complete or all input is
   * consumed, and returns the completed segments.
   */
  public List<EncodedSegment> mergeEntries() {
    while (!output.hasSegments()) {
      int first = -1;
      for (int index = 0; index < inputs.length; index++) {
        Input input = inputs[index];
        if (input.isSegmentNeeded()) {
          return List.of();
        }
        if (input.hasEntry && (first < 0 || input.compareEntries(inputs[first]) < 0)) {
          first = index;
        }
      }
      if (first < 0) {
        break;
      }
      mergeKey(first);
    }
    if (isFinished()) {
      output.finishRun();
    }
    return output.takeSegments();
  }

  /** Writes the key at which input {@code first} stands, and advances every input that holds it. */
  private void mergeKey(int first) {
    Input newest = inputs[first];
    EntryCursor entry = newest.cursor;
    boolean isDelta = entry.isDelta();
    if (isDelta) {
      entry.readValue(mergedValue, 0, mergedValue.length);
    }
    for (int index = first + 1; index < inputs.length; index++) {
      Input older = inputs[index];
      if (older.hasEntry && older.compareEntries(newest) == 0) {
        if (isDelta) {
          older.cursor.readValue(entryValue, 0, entryValue.length);
          merger.merge(mergedValue, 0, entryValue, 0);
          isDelta = older.cursor.isDelta();
        }
        older.advanceEntry();
      }
    }
    if (entry.isDelta()) {
      mergedEntry.clear();
      mergedEntryWriter.writeKey(
          entry.getArray(),
          entry.getKeyOffset(),
          entry.getKeyLength(),
          isDelta && !includesOldestRun);
      mergedEntryWriter.writeValue(mergedValue, 0, mergedValue.length);
      output.addEntry(newest.hash, mergedEntry.getArray(), 0, mergedEntry.size());
    } else {
      entry.copyEntry(newest.hash, output);
    }
    newest.advanceEntry();
  }
}
