package dev.braid.state.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies a store's new segments to the object store and to the local disk.
 *
 * <p>Normally a segment stays in memory, and its writer waits, until both copies exist. While the
 * object store is <em>stalled</em>, which means that it delays a checkpoint, the local copy is
 * enough: the writer continues, and the segment is read from the disk when its turn comes. A
 * segment that a compaction replaces before then is never uploaded, unless a checkpoint references
 * it.
 */
final class SegmentUploader {
  private static final int MAX_RUNNING_UPLOADS = 16;

  /** A running upload holds its bytes, so no queued one starts above this part of the share. */
  private static final int RUNNING_SHARE_DIVISOR = 8;

  private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StoreContext context;
  private final SegmentCache cache;

  /** The unfinished uploads, oldest first. */
  private final Map<Segment, Upload> uploads = new LinkedHashMap<>(0);

  private @Nullable Runnable onRequiredStored;
  private int requiredCount;
  private int runningCount;
  private long runningBytes;
  private long progressDeadlineNanos = Long.MIN_VALUE;

  /** An outage can leave thousands of uploads, so a step visits them only after a change. */
  private boolean hasChanged;

  private boolean isStalled;

  private enum RemoteCopy {
    QUEUED,
    RUNNING,
    STORED,
    CANCELLED
  }

  private enum LocalCopy {
    RUNNING,
    WRITTEN,
    FAILED
  }

  private static final class Upload {
    final Segment segment;
    @Nullable Runnable onAccepted;
    RemoteCopy remoteCopy = RemoteCopy.QUEUED;
    LocalCopy localCopy = LocalCopy.RUNNING;

    /** Whether the running checkpoint references the segment. */
    boolean isRequired;

    Upload(Segment segment, Runnable onAccepted) {
      this.segment = segment;
      this.onAccepted = onAccepted;
    }
  }

  SegmentUploader(StoreContext context, SegmentCache cache) {
    this.context = context;
    this.cache = cache;
  }

  /**
   * Takes a segment whose content is in memory, and later removes its data from memory. {@code
   * onAccepted} runs in a later step, when the caller may produce more segments.
   */
  void addSegment(Segment segment, Runnable onAccepted) {
    Upload upload = new Upload(segment, onAccepted);
    uploads.put(segment, upload);
    segment.isUploadPending = true;
    hasChanged = true;
    cache.setPinned(segment, true);
    cache.writeSegment(
        segment,
        Objects.requireNonNull(segment.getData()),
        () -> {
          upload.localCopy = segment.mayBeCached ? LocalCopy.WRITTEN : LocalCopy.FAILED;
          hasChanged = true;
        });
    if (!isStalled) {
      startUpload(upload);
    }
  }

  /** Runs {@code onStored}, perhaps at once, when the object store has all of {@code runs}. */
  void awaitRuns(List<Run> runs, Runnable onStored) {
    for (Run run : uploads.isEmpty() ? List.<Run>of() : runs) {
      for (Segment segment : run.segments) {
        if (segment.isUploadPending) {
          Objects.requireNonNull(uploads.get(segment)).isRequired = true;
          requiredCount++;
        }
      }
    }
    if (requiredCount == 0) {
      onStored.run();
    } else {
      onRequiredStored = onStored;
    }
  }

  /** Frees the memory and the disk space of a retired segment, once no upload needs them. */
  void discardSegment(Segment segment) {
    if (uploads.containsKey(segment)) {
      hasChanged = true;
    } else {
      segment.setData(null);
      cache.deleteSegment(segment);
    }
  }

  /** Starts, cancels and ends uploads. Returns whether the next step has more to do. */
  boolean advanceUploads(boolean isStalledNow) {
    if (hasChanged || isStalled != isStalledNow) {
      isStalled = isStalledNow;
      hasChanged = false;
      new ArrayList<>(uploads.values()).forEach(this::advanceUpload);
    }
    return hasChanged;
  }

  /** Returns until when the last completed PUT shows that the object store works. */
  long getProgressDeadlineNanos() {
    return progressDeadlineNanos;
  }

  void close() {
    uploads.keySet().forEach(segment -> cache.setPinned(segment, false));
  }

  private void advanceUpload(Upload upload) {
    Segment segment = upload.segment;
    if (upload.remoteCopy == RemoteCopy.QUEUED) {
      if (segment.isRetired && !upload.isRequired) {
        upload.remoteCopy = RemoteCopy.CANCELLED;
        segment.isUploadPending = false;
      } else if (canStartUpload(upload)) {
        startUpload(upload);
      }
    }
    if (!segment.isUploadPending && upload.localCopy != LocalCopy.RUNNING) {
      uploads.remove(segment);
      segment.setData(null);
      cache.setPinned(segment, false);
      if (segment.isRetired) {
        discardSegment(segment);
      }
      notifyWriter(upload);
    } else if (isStalled && upload.localCopy == LocalCopy.WRITTEN) {
      if (upload.remoteCopy == RemoteCopy.QUEUED) {
        segment.setData(null);
      }
      notifyWriter(upload);
    }
  }

  private static void notifyWriter(Upload upload) {
    Runnable onAccepted = upload.onAccepted;
    upload.onAccepted = null;
    if (onAccepted != null) {
      onAccepted.run();
    }
  }

  /**
   * Segments that are newer than a delayed checkpoint wait for it. Most will be replaced, and a
   * restore takes a segment without the checkpoint before it as proof that the checkpoint was lost.
   */
  private boolean canStartUpload(Upload upload) {
    return (upload.isRequired || !isStalled)
        && runningCount < MAX_RUNNING_UPLOADS
        && runningBytes <= context.memory.getShareBytes() / RUNNING_SHARE_DIVISOR;
  }

  private void startUpload(Upload upload) {
    Segment segment = upload.segment;
    upload.remoteCopy = RemoteCopy.RUNNING;
    runningCount++;
    runningBytes += segment.descriptor.getSizeBytes();
    if (segment.getData() != null) {
      putSegment(upload);
      return;
    }
    cache.readRange(
        segment,
        SegmentRange.ofContent(segment.descriptor),
        LookupPriority.BACKGROUND,
        content -> {
          segment.setData(content.bytes());
          putSegment(upload);
        },
        () -> {
          throw new LostSegmentException(segment);
        });
  }

  private void putSegment(Upload upload) {
    Segment segment = upload.segment;
    context.putObject(
        segment.descriptor.getObject(),
        Objects.requireNonNull(segment.getData()),
        () -> {
          upload.remoteCopy = RemoteCopy.STORED;
          segment.isUploadPending = false;
          progressDeadlineNanos = context.getNanos() + PROGRESS_TIMEOUT_NANOS;
          runningCount--;
          runningBytes -= segment.descriptor.getSizeBytes();
          hasChanged = true;
          if (upload.isRequired && --requiredCount == 0) {
            Runnable onStored = Objects.requireNonNull(onRequiredStored);
            onRequiredStored = null;
            onStored.run();
          }
        });
  }
}
