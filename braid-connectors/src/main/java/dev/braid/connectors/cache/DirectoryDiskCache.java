package dev.braid.connectors.cache;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.braid.state.store.DiskCache;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each entry in a file, and deletes the least recently used ones to stay within a budget. It
 * also takes at most three quarters of the space that other files leave, so that it shrinks when
 * they grow. Nothing is synced, since readers verify what they read. Files of an earlier process
 * are reused, and files with other names are left alone.
 */
public final class DirectoryDiskCache implements DiskCache {
  /** The free space of the cache's file system. */
  interface FreeSpace {
    long getBytes() throws IOException;
  }

  private static final String ENTRY_SUFFIX = ".segment";
  private static final String TEMPORARY_SUFFIX = ".partial";
  private static final Pattern OWN_FILE_NAME =
      Pattern.compile("[0-9a-f]{32}(\\.segment|-[0-9]+\\.partial)");

  private static final Pattern PREFIX = Pattern.compile("([^/]*/){3}");

  /** The first digits of a file's name identify the prefix of its entry. */
  private static final int PREFIX_HASH_LENGTH = 8;

  /** Every file is charged whole file system blocks, which also bounds the number of files. */
  private static final long FILE_BLOCK_BYTES = 4096;

  /** The JDK copies each write to new native memory, whose page faults cost more than the write. */
  private static final int WRITE_CHUNK_BYTES = 64 << 10;

  /** Opening a file costs more than reading a block from the page cache. */
  static final int MAX_OPEN_FILE_COUNT = 1024;

  private static final class Entry {
    final String fileName;
    final long chargedBytes;

    /** The name and the file while the entry is in {@link #openEntries}. */
    @Nullable String name;

    @Nullable OpenFile file;

    Entry(String fileName, long chargedBytes) {
      this.fileName = fileName;
      this.chargedBytes = chargedBytes;
    }
  }

  private final Path directory;
  private final long budgetBytes;
  private final FreeSpace freeSpace;
  private final AtomicLong writeCount = new AtomicLong();

  private final Set<String> pinnedFileNames = ConcurrentHashMap.newKeySet();

  /** By file name, least recently used first. Guarded by {@code this}. */
  private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** The entries with an open file, by their names and in the same order. */
  private final Map<String, Entry> openEntries = new LinkedHashMap<>(16, 0.75f, true);

  /** The bytes of the entries and of the writes in progress. Guarded by {@code this}. */
  private long usedBytes;

  /** Creates {@code directory} if necessary. Only one cache at a time may use it. */
  public DirectoryDiskCache(Path directory, long budgetBytes) throws IOException {
    this(
        directory,
        budgetBytes,
        Files.getFileStore(Files.createDirectories(directory))::getUsableSpace);
  }

  DirectoryDiskCache(Path directory, long budgetBytes, FreeSpace freeSpace) throws IOException {
    if (budgetBytes < 0) {
      throw new IllegalArgumentException("budgetBytes is " + budgetBytes + ", which is negative");
    }
    this.directory = directory;
    this.freeSpace = freeSpace;
    this.budgetBytes = budgetBytes;
    adoptFiles();
    reserveBytes(0);
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    write(name, content, new byte[0]);
  }

  @Override
  public void write(String name, byte[] head, byte[] tail) throws IOException {
    long chargedBytes = computeChargedBytes((long) head.length + tail.length);
    String stem = hashName(name);
    Path temporary =
        directory.resolve(stem + "-" + writeCount.incrementAndGet() + TEMPORARY_SUFFIX);
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    reserveBytes(chargedBytes);
    try {
      try (FileOutputStream output = new FileOutputStream(temporary.toFile())) {
        writeInChunks(output, head);
        writeInChunks(output, tail);
      }
      commitFile(temporary, stem + ENTRY_SUFFIX, chargedBytes);
    } catch (IOException failure) {
      releaseBytes(chargedBytes);
      Files.deleteIfExists(temporary);
      throw failure;
    }
  }

  @Override
  public byte @Nullable [] read(String name, int offset, int length) throws IOException {
    OpenFile file = findOpenFile(name);
    file = file != null ? file : openFile(name);
    if (file == null) {
      return null;
    }
    try {
      return file.readRange(offset, length);
    } finally {
      file.removeReference();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    deleteEntry(hashName(name) + ENTRY_SUFFIX);
  }

  /** Leaves a tenth of the limit to new segments, which would otherwise evict the refilled ones. */
  @Override
  public synchronized boolean hasRoom(long sizeBytes) {
    try {
      return usedBytes + computeChargedBytes(sizeBytes) <= computeLimitBytes() / 10 * 9;
    } catch (IOException failure) {
      return false;
    }
  }

  @Override
  public void setPinned(String name, boolean isPinned) {
    String fileName = hashName(name) + ENTRY_SUFFIX;
    if (isPinned) {
      pinnedFileNames.add(fileName);
    } else {
      pinnedFileNames.remove(fileName);
    }
  }

  /**
   * Deletes the entries that have none of {@code prefixes}, unless they are pinned. An entry's
   * prefix is its name up to and including the third slash: {@code jobs/JOB/TASK/}.
   */
  public void retainPrefixes(Collection<String> prefixes) throws IOException {
    Set<String> prefixHashes =
        prefixes.stream().map(DirectoryDiskCache::hashPrefix).collect(Collectors.toSet());
    for (String fileName : listFileNames()) {
      if (!prefixHashes.contains(fileName.substring(0, PREFIX_HASH_LENGTH))
          && !pinnedFileNames.contains(fileName)) {
        deleteEntry(fileName);
      }
    }
  }

  @Override
  public void retainEntries(String prefix, List<String> names) throws IOException {
    String prefixHash = hashPrefix(prefix);
    Set<String> retainedFileNames =
        names.stream().map(name -> hashName(name) + ENTRY_SUFFIX).collect(Collectors.toSet());
    for (String fileName : listFileNames()) {
      if (fileName.startsWith(prefixHash)
          && !retainedFileNames.contains(fileName)
          && !pinnedFileNames.contains(fileName)) {
        deleteEntry(fileName);
      }
    }
  }

  private synchronized List<String> listFileNames() {
    return List.copyOf(entries.keySet());
  }

  private synchronized void adoptFiles() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        String fileName = file.getFileName().toString();
        if (!OWN_FILE_NAME.matcher(fileName).matches()) {
          continue;
        }
        if (fileName.endsWith(TEMPORARY_SUFFIX)) {
          Files.delete(file);
        } else {
          long chargedBytes = computeChargedBytes(Files.size(file));
          entries.put(fileName, new Entry(fileName, chargedBytes));
          usedBytes += chargedBytes;
        }
      }
    }
  }

  private synchronized void reserveBytes(long byteCount) throws IOException {
    long limitBytes = computeLimitBytes();
    while (byteCount <= limitBytes && usedBytes + byteCount > limitBytes) {
      Optional<String> oldest =
          entries.keySet().stream().filter(name -> !pinnedFileNames.contains(name)).findFirst();
      if (oldest.isEmpty()) {
        break;
      }
      deleteEntry(oldest.get());
    }
    if (usedBytes + byteCount > limitBytes) {
      throw new IOException(
          "an entry of " + byteCount + " bytes does not fit the disk budget of " + limitBytes);
    }
    usedBytes += byteCount;
  }

  private synchronized long computeLimitBytes() throws IOException {
    return Math.min(budgetBytes, (usedBytes + freeSpace.getBytes()) / 4 * 3);
  }

  private synchronized void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }

  private synchronized void commitFile(Path temporary, String fileName, long chargedBytes)
      throws IOException {
    Files.move(temporary, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    Entry replaced = entries.put(fileName, new Entry(fileName, chargedBytes));
    if (replaced != null) {
      usedBytes -= replaced.chargedBytes;
      closeFile(replaced);
    }
  }

  /** The caller gets a reference to the file. */
  private synchronized @Nullable OpenFile findOpenFile(String name) {
    Entry entry = openEntries.get(name);
    if (entry == null) {
      return null;
    }
    OpenFile file = Objects.requireNonNull(entry.file);
    file.addReference();
    touchEntry(entry.fileName);
    return file;
  }

  /** The caller gets a reference to the file. */
  private @Nullable OpenFile openFile(String name) throws IOException {
    Entry entry = touchEntry(hashName(name) + ENTRY_SUFFIX);
    if (entry == null) {
      return null;
    }
    try {
      OpenFile file = new OpenFile(directory.resolve(entry.fileName));
      keepFileOpen(name, entry, file);
      return file;
    } catch (NoSuchFileException deleted) {
      return null;
    }
  }

  /** Does nothing if {@code entry} was replaced, deleted or opened since its lookup. */
  private synchronized void keepFileOpen(String name, Entry entry, OpenFile file)
      throws IOException {
    if (entry.equals(entries.get(entry.fileName)) && entry.file == null) {
      file.addReference();
      entry.name = name;
      entry.file = file;
      openEntries.put(name, entry);
      if (openEntries.size() > MAX_OPEN_FILE_COUNT) {
        closeFile(openEntries.values().iterator().next());
      }
    }
  }

  private synchronized void closeFile(Entry entry) throws IOException {
    OpenFile file = entry.file;
    if (file != null) {
      openEntries.remove(entry.name);
      entry.name = null;
      entry.file = null;
      file.removeReference();
    }
  }

  private synchronized @Nullable Entry touchEntry(String fileName) {
    return entries.get(fileName);
  }

  private synchronized void deleteEntry(String fileName) throws IOException {
    Entry entry = entries.remove(fileName);
    if (entry != null) {
      usedBytes -= entry.chargedBytes;
      closeFile(entry);
      Files.deleteIfExists(directory.resolve(fileName));
    }
  }

  private static void writeInChunks(FileOutputStream output, byte[] bytes) throws IOException {
    for (int offset = 0; offset < bytes.length; offset += WRITE_CHUNK_BYTES) {
      output.write(bytes, offset, Math.min(WRITE_CHUNK_BYTES, bytes.length - offset));
    }
  }

  private static long computeChargedBytes(long sizeBytes) {
    return Math.max(1, (sizeBytes + FILE_BLOCK_BYTES - 1) / FILE_BLOCK_BYTES) * FILE_BLOCK_BYTES;
  }

  /** An entry's name may hold any text, so it is never part of a path. */
  private static String hashName(String name) {
    return hashPrefix(name) + hashText(name).substring(PREFIX_HASH_LENGTH);
  }

  private static String hashPrefix(String name) {
    Matcher prefix = PREFIX.matcher(name);
    return hashText(prefix.lookingAt() ? prefix.group() : "").substring(0, PREFIX_HASH_LENGTH);
  }

  private static String hashText(String text) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    return HexFormat.of().formatHex(Hashing.xxh3_128().hashBytesTo128Bits(encoded).toByteArray());
  }
}
