package dev.braid.state.store;

import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.format.SegmentIndex;
import org.jspecify.annotations.Nullable;

/** A stored segment, and the parts of it that are in memory. */
final class Segment {
  /**
   * The heap for this object, its descriptor, and its names in the garbage collector and the cache.
   */
  static final int METADATA_BYTES = 640;

  final SegmentDescriptor descriptor;
  final String cacheEntryName;

  /** Whether one GET of the whole segment costs less than those of its index and a block. */
  final boolean isSmall;

  private final MemoryAccount memory;
  private final StoreResources resources;
  private @Nullable SegmentIndex index;
  private byte @Nullable [] data;
  private boolean hasLoadedIndex;

  /** Whether the segment was restored, and the download has not verified it yet. */
  boolean isDownloadPending;

  /** While it is: the bytes of the store's download up to and including this segment. */
  long downloadPosition;

  /** Whether the download reaches the segment so early that few lookups fetch ahead of it. */
  boolean isInRecentRun;

  /** Whether the object store has yet to get the segment, so that a read cannot fall back to it. */
  boolean isUploadPending;

  /** Whether the segment is part of a checkpoint object whose PUT has not completed. */
  boolean isCheckpointPending;

  /** Whether a compaction has replaced the segment, so that its object may be deleted. */
  boolean isRetired;

  /** False after a miss in the disk cache, until the segment is written to it. */
  boolean mayBeCached = true;

  int cacheWriteCount;

  /** The priority of the index's GET, and whether that is waiting to start or running. */
  LookupPriority indexPriority = LookupPriority.BACKGROUND;

  boolean isIndexFetchQueued;
  boolean isIndexFetchRunning;
  SegmentCache.@Nullable Read<SegmentIndex> indexCacheRead;

  Segment(SegmentDescriptor descriptor, StoreContext context) {
    this.descriptor = descriptor;
    this.cacheEntryName = context.getStoredName(descriptor.getObject());
    this.isSmall =
        descriptor.dataBytes() <= context.settings.segmentBytes() / DownloadQueue.UNITS_PER_SEGMENT;
    this.memory = context.memory;
    this.resources = context.resources;
  }

  /** Returns whether a lookup of {@code priority} waits for the download, and sends no GET. */
  boolean isLeftToDownload(LookupPriority priority) {
    if (!isDownloadPending) {
      return false;
    }
    return switch (priority) {
      case READER -> isInRecentRun && isSmall;
      case ACTIVE -> isInRecentRun || (isSmall && resources.isDownloadShort());
      case UNPUBLISHED -> (isInRecentRun && isSmall) || resources.isDownloadShort();
      case BACKGROUND -> isInRecentRun || resources.isDownloadShort();
    };
  }

  /** Loads the index and the data from {@code content}, which holds the whole segment. */
  void setContent(byte[] content) {
    setIndex(SegmentRange.extractIndex(descriptor, content));
    setData(content);
  }

  @Nullable SegmentIndex getIndex() {
    return index;
  }

  void setIndex(@Nullable SegmentIndex newIndex) {
    memory.addIndexBytes(
        (newIndex == null ? 0L : newIndex.getBytes().length)
            - (index == null ? 0 : index.getBytes().length));
    index = newIndex;
    hasLoadedIndex |= newIndex != null;
  }

  /** Returns whether the index is in memory, or was until it was dropped. */
  boolean hasLoadedIndex() {
    return hasLoadedIndex;
  }

  /** Returns an array that starts with the verified blocks, while they are in memory. */
  byte @Nullable [] getData() {
    return data;
  }

  void setData(byte @Nullable [] newData) {
    memory.addBufferBytes(
        (newData == null ? 0L : newData.length) - (data == null ? 0 : data.length));
    data = newData;
  }
}
