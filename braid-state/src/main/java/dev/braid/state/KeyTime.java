package dev.braid.state;

/** The time by which a key expires. It is a pure function, which any thread may call. */
@FunctionalInterface
public interface KeyTime {
  long getTime(byte[] key, int offset, int length);
}
