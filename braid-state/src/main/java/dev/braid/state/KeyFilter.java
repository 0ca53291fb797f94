package dev.braid.state;

/** Selects keys. It may be called on any thread. */
public interface KeyFilter {
  KeyFilter ALL = (key, offset, length) -> true;

  boolean containsKey(byte[] key, int offset, int length);
}
