package dev.braid.core.metadata;

import dev.braid.base.bytes.FormatException;
import java.util.Arrays;

/** The sections of checkpoint metadata. A tag is part of the stored format, and is never reused. */
enum Section {
  SOURCE_OFFSETS(1),
  HOT_KEYS(2),
  REJECTIONS(3),
  LEADER_EPOCHS(4),
  CHECKED_LEADER_EPOCH(5),
  PARTITION_CLOCKS(6),
  LAST_BATCH(7),
  FIRST_BATCHES(8),

  CURSORS(32),

  CHANGE_LOG(64),
  PARTIAL_EXPIRY(66),

  SLOTS(96),
  COVERED_STAMPS(97),
  MARKERS(98),
  OWNER_EXPIRY(99),
  SINKS(100),
  SLOT_POSITIONS(101),
  CHILD_COUNTS(102);

  private final int tag;

  Section(int tag) {
    this.tag = tag;
  }

  /** An unknown tag is an error, because a task that ignored a section would lose its state. */
  static Section parseTag(int tag) {
    return Arrays.stream(values())
        .filter(section -> section.tag == tag)
        .findFirst()
        .orElseThrow(
            () -> new FormatException("checkpoint metadata has the unknown section tag " + tag));
  }

  int getTag() {
    return tag;
  }
}
