package dev.braid.state.store;

import dev.braid.state.CheckpointId;
import dev.braid.state.format.EncodedSegment;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SegmentDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The current runs of a store, and the names of the objects that it adds. */
final class RunSet {
  private final int epoch;
  private List<Run> runs;
  private long lastSequence;
  private long lastPart;

  /** From this checkpoint on, neither of the retained ones predates the last expiry. */
  private long expirySequence;

  /** From this checkpoint on, neither of the retained ones references a run that was rewritten. */
  private long rewriteSequence;

  RunSet(int epoch, long restoredSequence, List<Run> restoredRuns) {
    this.epoch = epoch;
    this.lastSequence = restoredSequence;
    this.runs = List.copyOf(restoredRuns);
  }

  /** Returns the runs, newest first. The list never changes. */
  List<Run> getRuns() {
    return runs;
  }

  void addNewestRun(Run run) {
    runs = Stream.concat(Stream.of(run), runs.stream()).toList();
  }

  /** Replaces adjacent runs by the result of their compaction. */
  void replaceRuns(List<Run> inputs, Run output) {
    List<Run> updated = new ArrayList<>(runs);
    int first = updated.indexOf(inputs.get(0));
    updated.subList(first, first + inputs.size()).clear();
    updated.add(first, output);
    runs = List.copyOf(updated);
  }

  /** Removes runs whose entries have all expired. */
  void removeRuns(List<Run> expiredRuns) {
    runs = runs.stream().filter(run -> !expiredRuns.contains(run)).toList();
  }

  /** Declares that the checkpoints so far reference expired rows that later ones will not. */
  void recordExpiry() {
    expirySequence = lastSequence + 2;
  }

  boolean hasExpiredObjects() {
    return lastSequence < expirySequence;
  }

  /** Declares that the checkpoints so far reference a corrupt run that later ones will not. */
  void recordRewrite() {
    rewriteSequence = lastSequence + 2;
  }

  boolean hasCorruptCheckpoint() {
    return lastSequence < rewriteSequence;
  }

  /** Returns the id of the first checkpoint whose manifest has not been built. */
  CheckpointId getNextCheckpointId() {
    return new CheckpointId(epoch, lastSequence + 1);
  }

  void advanceCheckpointId() {
    lastSequence++;
  }

  /** Gives {@code segment} an object of its own. */
  SegmentDescriptor allocateObject(EncodedSegment segment) {
    return segment.describeAt(new ObjectName(epoch, lastSequence + 1, ++lastPart), 0);
  }

  /** Drops one index from memory, from the oldest run that has one. Returns false if none has. */
  boolean dropOldestIndex() {
    for (int run = runs.size() - 1; run >= 0; run--) {
      for (Segment segment : runs.get(run).segments) {
        if (segment.getIndex() != null && segment.getData() == null) {
          segment.setIndex(null);
          return true;
        }
      }
    }
    return false;
  }
}
