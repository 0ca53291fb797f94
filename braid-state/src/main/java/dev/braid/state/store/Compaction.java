package dev.braid.state.store;

import dev.braid.state.Horizon;
import dev.braid.state.KeyFilter;
import dev.braid.state.format.EncodedSegment;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.RunMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One running merge of adjacent runs. It alternates between reading, merging and uploading. */
final class Compaction {
  final List<Run> inputs;

  /** The output so far. No manifest references it yet, but it must not be deleted (R11). */
  final List<Segment> outputSegments = new ArrayList<>();

  private final StoreContext context;
  private final RunSet runSet;
  private final SegmentUploader uploader;
  private final SegmentReader segments;
  private final RunMerger merger;
  private final Consumer<Compaction> onFinished;
  private final int[] nextSegmentIndexes;
  private final int segmentBytes;
  private int pendingOperationCount;

  Compaction(
      StoreContext context,
      RunSet runSet,
      SegmentUploader uploader,
      SegmentReader segments,
      List<Run> inputs,
      @Nullable Horizon horizon,
      Consumer<Compaction> onFinished) {
    this.context = context;
    this.runSet = runSet;
    this.uploader = uploader;
    this.segments = segments;
    this.inputs = List.copyOf(inputs);
    this.onFinished = onFinished;
    this.nextSegmentIndexes = new int[inputs.size()];
    this.segmentBytes =
        context.settings.chooseCompactedSegmentBytes(context.resources.getCountedMetadataBytes());
    List<Run> runs = runSet.getRuns();
    this.merger =
        new RunMerger(
            context.specification.merger(),
            inputs.size(),
            inputs.contains(runs.get(runs.size() - 1)),
            selectKeptKeys(context.specification.getKeyFilter(), horizon),
            segmentBytes,
            context.settings.blockBytes());
    if (horizon != null) {
      merger.expireRows(horizon);
    }
  }

  /** Returns the size of one segment of each input, and of the output segment being built. */
  long getMemoryBytes() {
    long inputBytes =
        inputs.stream().mapToLong(run -> run.segments.get(0).descriptor.getSizeBytes()).sum();
    return inputBytes + Math.min(inputBytes, segmentBytes);
  }

  void start() {
    continueAfterMerge(List.of());
  }

  Run buildOutputRun() {
    return new Run(
        outputSegments,
        inputs.get(inputs.size() - 1).oldestChangeNanos,
        inputs.get(0).newestChangeNanos);
  }

  private void continueAfterMerge(List<EncodedSegment> completed) {
    context.resources.compactionProgressNanos = context.getNanos();
    pendingOperationCount = 1;
    completed.forEach(this::storeSegment);
    for (int input = 0; input < inputs.size(); input++) {
      if (merger.isSegmentNeeded(input)) {
        readNextSegment(input);
      }
    }
    finishOperation();
  }

  private void storeSegment(EncodedSegment encoded) {
    Segment segment = new Segment(runSet.allocateObject(encoded), context);
    segment.setContent(encoded.content());
    outputSegments.add(segment);
    pendingOperationCount++;
    uploader.addSegment(segment, this::finishOperation);
  }

  private void readNextSegment(int input) {
    List<Segment> runSegments = inputs.get(input).segments;
    Segment segment = runSegments.get(nextSegmentIndexes[input]++);
    boolean isLast = nextSegmentIndexes[input] == runSegments.size();
    pendingOperationCount++;
    segments.readData(
        segment,
        data -> {
          merger.addSegment(
              input, new EntryCursor(data, 0, segment.descriptor.dataBytes()), isLast);
          finishOperation();
        });
  }

  private void finishOperation() {
    if (--pendingOperationCount > 0) {
      return;
    }
    if (merger.isFinished()) {
      onFinished.accept(this);
    } else {
      context.runInBackground(merger::mergeEntries, this::continueAfterMerge);
    }
  }

  private static KeyFilter selectKeptKeys(KeyFilter ownKeys, @Nullable Horizon horizon) {
    return horizon == null
        ? ownKeys
        : (key, offset, length) ->
            !horizon.isExpired(key, offset, length) && ownKeys.containsKey(key, offset, length);
  }
}
