/** Compares the task store with one RocksDB instance a task, in one process. */
package dev.braid.benchmarks.rocksdb;
