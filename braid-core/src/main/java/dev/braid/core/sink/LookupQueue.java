package dev.braid.core.sink;

import dev.braid.core.edge.RowReceiver;
import dev.braid.core.task.TaskContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the frames whose scans are on the disk until their keys have been looked up, one frame
 * at a time. So a transaction, which all owners share, never waits for the disk (P3).
 */
final class LookupQueue {
  /** The results that wait for a transaction, as a multiple of the size limit of a frame. */
  private static final int RESULT_SIZE_FACTOR = 2;

  private final TaskContext context;
  private final VersionHasher hasher;
  private final RowReceiver owners;
  private final Consumer<SinkFrame> onReady;
  private final Consumer<Exception> onFailure;
  private final Queue<SinkFrame> waitingFrames = new ArrayDeque<>();
  private @Nullable SinkFrame runningFrame;

  LookupQueue(
      TaskContext context,
      VersionHasher hasher,
      RowReceiver owners,
      Consumer<SinkFrame> onReady,
      Consumer<Exception> onFailure) {
    this.context = context;
    this.hasher = hasher;
    this.owners = owners;
    this.onReady = onReady;
    this.onFailure = onFailure;
  }

  /** Passes the frame on, at once unless it needs the disk. */
  void addFrame(SinkFrame frame) {
    if (frame.hasUnencodedRows()
        && frame.scans().stream().anyMatch(scan -> scan.getVersions().isOnDisk())) {
      waitingFrames.add(frame);
    } else {
      onReady.accept(frame);
    }
  }

  /** {@code resultBytes} is the size of the results that frames outside this queue hold. */
  void maybeStartLookup(long resultBytes) {
    waitingFrames.removeIf(frame -> !isCurrent(frame));
    if (runningFrame == null
        && !waitingFrames.isEmpty()
        && resultBytes < (long) RESULT_SIZE_FACTOR * context.getSettings().maxFrameBytes()) {
      SinkFrame frame = waitingFrames.remove();
      runningFrame = frame;
      submitStep(
          frame,
          new FrameLookup(
              frame.frame().rows(),
              TopicScan.getView(context).layout(),
              hasher,
              frame.scans().stream().map(TopicScan::getVersions).toList()));
    }
  }

  /** Returns {@code readyFrames} and the frames of this queue. */
  List<SinkFrame> listUnencodedFrames(List<SinkFrame> readyFrames) {
    return runningFrame == null && waitingFrames.isEmpty()
        ? readyFrames
        : Stream.of(readyFrames.stream(), waitingFrames.stream(), Stream.ofNullable(runningFrame))
            .flatMap(frames -> frames)
            .toList();
  }

  private void submitStep(SinkFrame frame, FrameLookup lookup) {
    context
        .getServices()
        .background()
        .submit(
            lookup::advanceLookup,
            context.createCallback(
                isComplete -> {
                  if (!isCurrent(frame)) {
                    runningFrame = null;
                  } else if (isComplete) {
                    runningFrame = null;
                    onReady.accept(frame.withLookup(lookup));
                  } else {
                    submitStep(frame, lookup);
                  }
                },
                failure -> {
                  runningFrame = null;
                  // A failed disk also fails the next lookup in the same scan.
                  if (isCurrent(frame)) {
                    onFailure.accept(failure);
                  }
                }));
  }

  private boolean isCurrent(SinkFrame frame) {
    return owners.isCurrent(frame.edge(), frame.frame());
  }
}
