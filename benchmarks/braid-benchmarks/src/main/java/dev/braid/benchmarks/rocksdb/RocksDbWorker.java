package dev.braid.benchmarks.rocksdb;

import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB instance a task, with Bloom filters, no write-ahead log, no compression, and one
 * cache that also bounds the write buffers. A checkpoint flushes and uploads the new files. A
 * restore downloads all files in parallel.
 */
final class RocksDbWorker implements TaskState.Opener {
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final int BACKGROUND_JOB_COUNT = 4;

  private final BlockingObjectStore store;
  private final Path directory;
  private final Cache cache;
  private final WriteBufferManager writeBuffers;
  private final Filter filter;
  private final Options options;
  private final WriteOptions writeOptions;

  /** Takes ownership of {@code store}. */
  RocksDbWorker(BlockingObjectStore store, Path directory, long memoryBytes) {
    RocksDB.loadLibrary();
    this.store = store;
    this.directory = directory;
    cache = new LRUCache(memoryBytes);
    writeBuffers = new WriteBufferManager(memoryBytes / 2, cache);
    filter = new BloomFilter(FILTER_BITS_PER_KEY);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferManager(writeBuffers)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
    writeOptions = new WriteOptions().setDisableWAL(true);
  }

  @Override
  public TaskState openTask(String prefix) throws IOException {
    Files.createDirectories(directory.resolve(prefix));
    store.list(prefix).parallelStream().map(ObjectSummary::name).forEach(this::downloadFile);
    try {
      return new RocksDbTask(RocksDB.open(options, directory.resolve(prefix).toString()), prefix);
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    List.of(writeOptions, options, filter, writeBuffers, cache)
        .forEach(resource -> resource.close());
    store.close();
  }

  private void downloadFile(String name) {
    try {
      Files.write(directory.resolve(name), store.get(name).orElseThrow().content());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class RocksDbTask implements TaskState {
    private final RocksDB database;
    private final String prefix;
    private Set<String> storedFiles = Set.of();

    RocksDbTask(RocksDB database, String prefix) {
      this.database = database;
      this.prefix = prefix;
    }

    @Override
    public long updateRows(List<byte[]> keys, long[] delta) throws IOException {
      long firstWordSum = 0;
      try {
        for (byte[] key : keys) {
          byte[] value = getValue(key);
          ByteBuffer row = ByteBuffer.wrap(value);
          for (int word = 0; word < ROW_WIDTH; word++) {
            row.putInt(word * Integer.BYTES, row.getInt(word * Integer.BYTES) + (int) delta[word]);
          }
          database.put(writeOptions, key, value);
          firstWordSum += row.getInt(0);
        }
      } catch (RocksDBException e) {
        throw new IOException(e);
      }
      return firstWordSum;
    }

    @Override
    public long readRow(byte[] key) throws IOException {
      try {
        return ByteBuffer.wrap(getValue(key)).getInt(0);
      } catch (RocksDBException e) {
        throw new IOException(e);
      }
    }

    @Override
    public void writeCheckpoint() throws IOException {
      try {
        database.disableFileDeletions();
        RocksDB.LiveFiles live = database.getLiveFiles(true);
        Set<String> files = new HashSet<>();
        for (String path : live.files) {
          String name = prefix + path.substring(1);
          files.add(name);
          if (!storedFiles.contains(name) || name.contains("MANIFEST")) {
            byte[] content = Files.readAllBytes(directory.resolve(name));
            store.put(
                name,
                name.contains("MANIFEST")
                    ? Arrays.copyOf(content, (int) live.manifestFileSize)
                    : content);
          }
        }
        database.enableFileDeletions();
        for (String name : storedFiles) {
          if (!files.contains(name)) {
            store.delete(name);
          }
        }
        storedFiles = files;
      } catch (RocksDBException e) {
        throw new IOException(e);
      }
    }

    @Override
    public void close() {
      database.close();
    }

    /** Words take four bytes, which is closer to the size of Braid's varints than eight. */
    private byte[] getValue(byte[] key) throws RocksDBException {
      byte[] value = database.get(key);
      return value == null ? new byte[ROW_WIDTH * Integer.BYTES] : value;
    }
  }
}
