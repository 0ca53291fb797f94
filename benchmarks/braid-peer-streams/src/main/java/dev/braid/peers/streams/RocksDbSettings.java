package dev.braid.peers.streams;

import java.util.Map;
import org.apache.kafka.streams.state.RocksDBConfigSetter;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** Gives each store a block cache that holds all of its state, and larger write buffers. */
public final class RocksDbSettings implements RocksDBConfigSetter {
  private static final long BLOCK_CACHE_BYTES = 512L << 20;
  private static final long WRITE_BUFFER_BYTES = 64L << 20;

  private final Cache cache = new LRUCache(BLOCK_CACHE_BYTES);

  @Override
  public void setConfig(String storeName, Options options, Map<String, Object> configuration) {
    BlockBasedTableConfig table = (BlockBasedTableConfig) options.tableFormatConfig();
    options.setTableFormatConfig(table.setBlockCache(cache));
    options.setWriteBufferSize(WRITE_BUFFER_BYTES);
  }

  @Override
  public void close(String storeName, Options options) {
    cache.close();
  }
}
