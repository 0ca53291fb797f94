package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.Horizon;
import dev.braid.state.format.ObjectName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts a store's compactions within the worker's permits, and installs their output. */
final class Compactor {
  private static final int MAX_RUNNING_COMPACTIONS = 3;
  private static final long PERMIT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StoreContext context;
  private final RunSet runSet;
  private final SegmentUploader uploader;
  private final SegmentReader segments;
  private final BlockReader blocks;
  private final CompactionPolicy policy;
  private final ExpiredRuns expiredRuns;
  private final ErasureSchedule erasures;
  private final List<Compaction> running = new ArrayList<>();

  /** The runs for which the policy last had nothing to do, and how many were compactable. */
  private List<Run> settledRuns = List.of();

  private int settledCompactableCount;
  private long nextAttemptNanos;
  private boolean isAwaitingPermit;
  private @Nullable Horizon horizon;

  Compactor(
      StoreContext context,
      RunSet runSet,
      SegmentUploader uploader,
      SegmentReader segments,
      BlockReader blocks,
      ErasureSchedule erasures) {
    this.erasures = erasures;
    this.context = context;
    this.runSet = runSet;
    this.uploader = uploader;
    this.segments = segments;
    this.blocks = blocks;
    this.expiredRuns = new ExpiredRuns(context, segments);
    this.policy = new CompactionPolicy(context.settings.segmentBytes());
  }

  void raiseHorizon(Horizon newHorizon) {
    horizon = newHorizon;
    settledRuns = List.of();
  }

  /** Replaces {@code run} by a copy under new names, as soon as no other compaction uses it. */
  void rewriteRun(Run run) {
    run.needsRewrite = true;
    settledRuns = List.of();
  }

  /** Starts the compactions that are due, and returns the time of the next call. */
  long startCompactions(long nowNanos) {
    if (nowNanos < nextAttemptNanos) {
      return nextAttemptNanos;
    }
    isAwaitingPermit = false;
    while (running.size() < MAX_RUNNING_COMPACTIONS
        && (haveRunsChanged() || !erasures.chooseInputs(nowNanos).isEmpty())) {
      List<Run> inputs = policy.chooseInputs(runSet.getRuns(), nowNanos);
      if (inputs.isEmpty()) {
        inputs =
            runSet.getRuns().stream()
                .filter(run -> run.needsRewrite && run.isCompactable)
                .limit(1)
                .toList();
      }
      if (inputs.isEmpty() && horizon != null) {
        inputs = expiredRuns.chooseInputs(runSet.getRuns(), horizon);
      }
      if (inputs.isEmpty()) {
        inputs = erasures.chooseInputs(nowNanos);
      }
      if (inputs.isEmpty()) {
        settledRuns = runSet.getRuns();
        settledCompactableCount = countCompactableRuns();
      } else if (getPermits(inputs).tryAcquirePermit()) {
        startCompaction(inputs);
      } else {
        isAwaitingPermit = true;
        nextAttemptNanos = nowNanos + PERMIT_POLL_NANOS;
        return nextAttemptNanos;
      }
    }
    return Clock.NEVER;
  }

  /**
   * Returns whether a compaction is running or waits for a permit, and the worker's compactions
   * make progress. They make none while the object store or the disk hangs.
   */
  boolean isCatchingUp() {
    return (!running.isEmpty() || isAwaitingPermit)
        && context.getNanos() - context.resources.compactionProgressNanos < PROGRESS_TIMEOUT_NANOS;
  }

  /** Returns the objects that the current runs and the running compactions use. */
  Set<ObjectName> collectLiveObjects() {
    return Stream.concat(
            runSet.getRuns().stream().flatMap(run -> run.segments.stream()),
            running.stream().flatMap(compaction -> compaction.outputSegments.stream()))
        .map(segment -> segment.descriptor.getObject())
        .collect(Collectors.toSet());
  }

  void close() {
    running.forEach(compaction -> getPermits(compaction.inputs).releasePermits(1));
  }

  private boolean haveRunsChanged() {
    return !settledRuns.equals(runSet.getRuns())
        || settledCompactableCount != countCompactableRuns();
  }

  private int countCompactableRuns() {
    int count = 0;
    for (Run run : runSet.getRuns()) {
      count += run.isCompactable ? 1 : 0;
    }
    return count;
  }

  private Permits getPermits(List<Run> inputs) {
    return policy.isSmall(inputs)
        ? context.resources.smallCompactions
        : context.resources.largeCompactions;
  }

  private void startCompaction(List<Run> inputs) {
    Compaction compaction =
        new Compaction(context, runSet, uploader, segments, inputs, horizon, this::installOutput);
    inputs.forEach(run -> run.isCompactable = false);
    running.add(compaction);
    context.memory.addBufferBytes(compaction.getMemoryBytes());
    compaction.start();
  }

  private void installOutput(Compaction compaction) {
    running.remove(compaction);
    getPermits(compaction.inputs).releasePermits(1);
    context.memory.addBufferBytes(-compaction.getMemoryBytes());
    Run output = compaction.buildOutputRun();
    output.isCompactable = true;
    if (output.segments.isEmpty()) {
      runSet.removeRuns(compaction.inputs);
    } else {
      runSet.replaceRuns(compaction.inputs, output);
    }
    if (horizon != null) {
      runSet.recordExpiry();
    }
    for (Run input : compaction.inputs) {
      if (input.needsRewrite) {
        runSet.recordRewrite();
      }
      for (Segment segment : input.segments) {
        segments.retireSegment(segment);
        blocks.handleRetirement(segment);
        uploader.discardSegment(segment);
      }
    }
  }
}
