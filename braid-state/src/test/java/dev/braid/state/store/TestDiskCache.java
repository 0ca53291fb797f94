package dev.braid.state.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A disk cache in memory that fails, loses entries, corrupts them or returns another one. */
final class TestDiskCache implements DiskCache {
  final NavigableMap<String, byte[]> entries = new TreeMap<>();
  double faultProbability;
  boolean isFull;
  int readCount;
  Consumer<byte[]> readListener = bytes -> {};
  private final TestLoop loop;

  TestDiskCache(TestLoop loop) {
    this.loop = loop;
  }

  static byte[] copyRange(byte[] content, int offset, int length) {
    return Arrays.copyOfRange(
        content,
        Math.min(offset, content.length),
        (int) Math.min(content.length, (long) offset + length));
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    maybeFail();
    if (isFull) {
      throw new IOException("no space left");
    }
    entries.put(name, content);
  }

  @Override
  public boolean hasRoom(long sizeBytes) {
    return !isFull;
  }

  @Override
  public byte[] read(String name, int offset, int length) throws IOException {
    readCount++;
    maybeFail();
    byte[] content = entries.get(name);
    if (content == null || loop.drawChance(faultProbability)) {
      return null;
    }
    if (loop.drawChance(faultProbability)) {
      content = entries.firstEntry().getValue();
    }
    byte[] bytes = copyRange(content, offset, length);
    if (bytes.length > 0 && loop.drawChance(faultProbability)) {
      bytes[loop.random.nextInt(bytes.length)] ^= 1;
    }
    readListener.accept(bytes);
    return bytes;
  }

  @Override
  public void delete(String name) throws IOException {
    maybeFail();
    entries.remove(name);
  }

  private void maybeFail() throws IOException {
    if (loop.drawChance(faultProbability)) {
      throw new IOException("injected failure");
    }
  }
}
