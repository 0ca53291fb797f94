package dev.braid.state.format;

/** Takes encoded entries in the order of a run. */
interface EntryConsumer {
  /** Takes the entry at {@code offset}, whose key has {@code hash}. It may not keep the array. */
  void addEntry(long hash, byte[] entry, int offset, int length);
}
