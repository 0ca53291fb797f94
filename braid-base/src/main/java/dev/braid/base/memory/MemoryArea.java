package dev.braid.base.memory;

/** The purposes among which a worker divides its heap. docs/memory.md lists their structures. */
public enum MemoryArea {
  /** The rows, indexes, filters and buffers of the tasks' stores. */
  STATE(40),
  /** The batches that sources keep for replays (R3). */
  OUTPUT_BUFFERS(18),
  /** Kafka's fetch responses, and their decompression. */
  FETCHES(8),
  /**
   * The records that sources have read ahead, their combiners, and batches that are not sent yet.
   */
  DECODING(6),
  /** The records that sources read again for a replay, and the batches derived from them. */
  BACKFILL(4),
  /** Packets in send queues and inboxes. */
  PACKETS(5),
  /** Frames that a task has received and cannot apply yet. */
  DEFERRED_FRAMES(3),
  /** The rows between owners and result topics, and what sink tasks know of written versions. */
  SINKS(8),
  /** HTTP requests, the reads that they wait for, and their replies. */
  REQUESTS(8);

  private final int percent;

  MemoryArea(int percent) {
    this.percent = percent;
  }

  /** Returns this area's part of the {@link MemoryBudget}. The parts add up to 100. */
  int getPercent() {
    return percent;
  }
}
