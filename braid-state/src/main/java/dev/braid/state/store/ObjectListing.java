package dev.braid.state.store;

import dev.braid.state.format.ObjectName;
import dev.braid.state.format.Section;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The objects under a task's prefix, with their sizes in bytes. Foreign names are left out. */
record ObjectListing(NavigableMap<ObjectName, Long> sizes) {
  static ObjectListing parseListing(String prefix, List<ObjectSummary> summaries) {
    NavigableMap<ObjectName, Long> sizes = new TreeMap<>();
    for (ObjectSummary summary : summaries) {
      ObjectName.parseName(summary.name().substring(prefix.length()))
          .ifPresent(name -> sizes.put(name, summary.sizeBytes()));
    }
    return new ObjectListing(sizes);
  }

  /** Returns the checkpoint objects, newest first. */
  List<ObjectName> listCheckpoints() {
    return sizes.descendingKeySet().stream().filter(ObjectName::isCheckpoint).toList();
  }

  Optional<ObjectName> findNewestCheckpoint() {
    return listCheckpoints().stream().findFirst();
  }

  /** Returns the highest epoch that has stored an object, or 0. */
  int findLastEpoch() {
    return sizes.isEmpty() ? 0 : sizes.lastKey().epoch();
  }

  boolean containsSection(Section section) {
    return sizes.getOrDefault(section.object(), -1L) >= section.getEndOffset();
  }
}
