package dev.braid.state.table;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A hash table that supports removal and grows without copying its rows. A new row takes the lowest
 * free number and is all zeros. Callers pass each key's {@link KeyHash}.
 *
 * <p>A row holds its key beside its value, so a lookup touches one bucket and one row:
 *
 * <pre>
 * word 0     upper half of the hash (bits 32-63), key tag (24-31), the caller's flags (0-23)
 * word 1...  the key, or else its first cell in the pool and its length, in 2 to 8 words
 * then       the value
 * </pre>
 *
 * The key tag is 0 in a free row, 255 for a key in the pool, and otherwise 1 more than the key's
 * length. The table chooses the number of key words once, from the lengths of its first keys.
 */
public final class PagedRowTable {
  public static final int NO_ROW = -1;
  private static final int MAX_ROWS_PER_PAGE = 1024;

  /** Wide rows get shorter pages, because G1 rounds a large array up to whole regions. */
  private static final int MAX_WORDS_PER_PAGE = 16 << 10;

  private static final int FIRST_PAGE_MIN_ROWS = 4;
  private static final int MIN_KEY_WORDS = 2;
  private static final int MAX_KEY_WORDS = 8;
  private static final int SAMPLED_KEY_COUNT = 64;
  private static final int LONG_KEY_TAG = 0xFF;
  private static final int KEY_TAG_SHIFT = 24;
  private static final int FLAG_MASK = (1 << KEY_TAG_SHIFT) - 1;
  private static final long[] NO_PAGE = new long[0];

  private final int width;
  private final int rowsPerPage;
  private final int pageShift;
  private final ShardedIndex index = new ShardedIndex();
  private final LongKeyPool longKeys = new LongKeyPool();
  private final BitSet usedRows = new BitSet();
  private long[][] pages = {NO_PAGE};
  private int[] pageRowCounts = {0};
  private int pageCount;
  private int rowCount;
  private int keyWords = MIN_KEY_WORDS;
  private int rowWords;
  private boolean hasChosenKeyWords;

  /** All rows below this one are in use. */
  private int freeRowFloor;

  /**
   * Java has no prefetch instruction. Storing a sum here keeps the compiler from removing the
   * loads.
   */
  private long prefetchedSum;

  public PagedRowTable(int width) {
    this.width = width;
    this.rowWords = 1 + keyWords + width;
    this.rowsPerPage =
        Integer.highestOneBit(
            Math.max(
                FIRST_PAGE_MIN_ROWS,
                Math.min(MAX_ROWS_PER_PAGE, MAX_WORDS_PER_PAGE / (1 + MAX_KEY_WORDS + width))));
    this.pageShift = Integer.numberOfTrailingZeros(rowsPerPage);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the bytes of the index and of the rows in use. */
  public long getMemoryBytes() {
    return (long) rowCount * rowWords * Long.BYTES
        + index.getMemoryBytes()
        + longKeys.getUsedBytes();
  }

  /** Returns whether the allocated pages have so many free rows that {@link #compactRow} pays. */
  public boolean isSparse() {
    return (long) pageCount * rowsPerPage > getDenseRowLimit() + rowsPerPage || longKeys.isSparse();
  }

  /** Returns the lowest row in use from {@code row} on, or {@link #NO_ROW}. */
  public int findNextRow(int row) {
    return usedRows.nextSetBit(row);
  }

  public boolean containsRow(int row) {
    return usedRows.get(row);
  }

  /** Returns the key's row, or {@link #NO_ROW}. */
  public int findRow(long hash, byte[] key, int offset, int length) {
    int upperHash = (int) (hash >>> 32);
    long[] buckets = index.getBuckets(upperHash);
    int mask = buckets.length - 1;
    for (int bucket = upperHash & mask; buckets[bucket] != 0; bucket = (bucket + 1) & mask) {
      long entry = buckets[bucket];
      if (ShardedIndex.getHash(entry) == upperHash
          && matchesKey(ShardedIndex.getRow(entry), key, offset, length)) {
        return ShardedIndex.getRow(entry);
      }
    }
    return NO_ROW;
  }

  /**
   * Appends the rows of one shard of the index whose upper half of the hash is from {@code
   * firstHash} to {@code lastHash}, each as that half above its row number. Returns the last hash
   * that this covers.
   */
  public int listRows(int firstHash, int lastHash, LongList target) {
    for (long entry : index.getBuckets(firstHash)) {
      int hash = ShardedIndex.getHash(entry);
      if (entry != 0 && hash >= firstHash && hash <= lastHash) {
        target.add((long) hash << Integer.SIZE | ShardedIndex.getRow(entry));
      }
    }
    return Math.min(lastHash, index.getLastHash(firstHash));
  }

  /** Loads all buckets and then all rows, so that their cache misses overlap. */
  public void prefetchKeys(long[] hashes, int count) {
    long sum = prefetchedSum;
    for (int key = 0; key < count; key++) {
      int upperHash = (int) (hashes[key] >>> 32);
      long[] buckets = index.getBuckets(upperHash);
      sum += buckets[upperHash & (buckets.length - 1)];
    }
    for (int key = 0; key < count; key++) {
      int row = index.findFirstRow((int) (hashes[key] >>> 32));
      sum += row == NO_ROW ? 0 : touchRow(row);
    }
    prefetchedSum = sum;
  }

  public void prefetchRows(int[] rows, int from, int to) {
    long sum = prefetchedSum;
    for (int position = from; position < to; position++) {
      sum += touchRow(rows[position]);
    }
    prefetchedSum = sum;
  }

  /**
   * Loads what {@link #removeRow} reads for the rows from {@code fromRow} to {@code endRow - 1}
   * that have none of {@code excludedFlags}.
   */
  public void prefetchRemovals(int fromRow, int endRow, int excludedFlags) {
    long sum = prefetchedSum;
    for (int row = fromRow; row < endRow; row++) {
      sum += usedRows.get(row) ? getFlags(row) : 0;
    }
    for (int row = fromRow; row < endRow; row++) {
      if (usedRows.get(row) && (getFlags(row) & excludedFlags) == 0) {
        long[] buckets = index.getBuckets(getUpperHash(row));
        sum += buckets[getUpperHash(row) & (buckets.length - 1)];
      }
    }
    prefetchedSum = sum;
  }

  /** Adds a key that has no row. It may change the page and the value offset of any row. */
  public int insertRow(long hash, byte[] key, int offset, int length) {
    if (rowCount == SAMPLED_KEY_COUNT && !hasChosenKeyWords) {
      hasChosenKeyWords = true;
      widenKeys(chooseKeyWords());
    }
    int row = allocateRow();
    getPage(row)[getRowOffset(row)] = hash & 0xFFFFFFFF00000000L;
    writeKey(row, key, offset, length);
    index.addRow((int) (hash >>> 32), row);
    return row;
  }

  public void removeRow(int row) {
    if (getKeyTag(row) == LONG_KEY_TAG) {
      longKeys.removeKey((int) getPage(row)[getRowOffset(row) + 1]);
    }
    index.removeRow(getUpperHash(row), row);
    freeRow(row);
  }

  /**
   * Moves a row whose number is far above the row count to the lowest free number, so that its page
   * can be freed, and likewise the cells of a long key. Returns the row's number afterwards.
   */
  public int compactRow(int row) {
    if (longKeys.isSparse() && getKeyTag(row) == LONG_KEY_TAG) {
      int cellWord = getRowOffset(row) + 1;
      getPage(row)[cellWord] = longKeys.compactKey((int) getPage(row)[cellWord]);
    }
    if (row < getDenseRowLimit()) {
      return row;
    }
    int target = allocateRow();
    System.arraycopy(
        getPage(row), getRowOffset(row), getPage(target), getRowOffset(target), rowWords);
    index.replaceRow(getUpperHash(row), row, target);
    freeRow(row);
    return target;
  }

  /** Returns the array that holds the row's value. An insert may replace the array. */
  public long[] getPage(int row) {
    return pages[row >>> pageShift];
  }

  public int getValueOffset(int row) {
    return getRowOffset(row) + 1 + keyWords;
  }

  /** Returns the row's 24 flag bits, whose meaning is the caller's. */
  public int getFlags(int row) {
    return (int) getPage(row)[getRowOffset(row)] & FLAG_MASK;
  }

  public void setFlags(int row, int flags) {
    long[] page = getPage(row);
    int start = getRowOffset(row);
    page[start] = (page[start] & ~(long) FLAG_MASK) | flags;
  }

  public int getKeyLength(int row) {
    int tag = getKeyTag(row);
    return tag == LONG_KEY_TAG ? (int) getPage(row)[getRowOffset(row) + 2] : tag - 1;
  }

  public void copyKey(int row, ByteWriter target) {
    long[] page = getPage(row);
    int start = getRowOffset(row);
    int tag = getKeyTag(row);
    if (tag == LONG_KEY_TAG) {
      longKeys.copyKey((int) page[start + 1], (int) page[start + 2], target);
    } else {
      target.writePrefix(page[start + 1], tag - 1);
      target.writePrefix(page[start + 2], tag - 1 - Long.BYTES);
      for (int word = MIN_KEY_WORDS; word < keyWords; word++) {
        target.writePrefix(page[start + 1 + word], tag - 1 - word * Long.BYTES);
      }
    }
  }

  /** Returns the length up to which a key is in its row. */
  public int getInlineKeyBytes() {
    return keyWords * Long.BYTES;
  }

  /** Sets the key and the key tag of a row whose tag is 0. */
  private void writeKey(int row, byte[] key, int offset, int length) {
    long[] page = getPage(row);
    int start = getRowOffset(row);
    page[start] |= (long) computeKeyTag(length) << KEY_TAG_SHIFT;
    if (length > getInlineKeyBytes()) {
      page[start + 1] = longKeys.addKey(key, offset, length);
      page[start + 2] = length;
      return;
    }
    page[start + 1] = readKeyWord(key, offset, length, 0);
    page[start + 2] = readKeyWord(key, offset, length, 1);
    for (int word = MIN_KEY_WORDS; word < keyWords; word++) {
      page[start + 1 + word] = readKeyWord(key, offset, length, word);
    }
  }

  /** Returns the number of key words with which the current keys take the least memory. */
  private int chooseKeyWords() {
    int bestWords = MIN_KEY_WORDS;
    long bestBytes = Long.MAX_VALUE;
    for (int words = MIN_KEY_WORDS; words <= MAX_KEY_WORDS; words++) {
      int inlineBytes = words * Long.BYTES;
      long totalBytes =
          usedRows.stream()
              .map(this::getKeyLength)
              .mapToLong(
                  length ->
                      inlineBytes + (length > inlineBytes ? LongKeyPool.computeBytes(length) : 0))
              .sum();
      if (totalBytes < bestBytes) {
        bestWords = words;
        bestBytes = totalBytes;
      }
    }
    return bestWords;
  }

  /** Copies all rows to pages with {@code newKeyWords}. Their numbers stay the same. */
  private void widenKeys(int newKeyWords) {
    if (newKeyWords == keyWords) {
      return;
    }
    int newRowWords = 1 + newKeyWords + width;
    for (int page = 0; page < pages.length; page++) {
      int pageRows = pages[page].length / rowWords;
      long[] widened = pageRows == 0 ? NO_PAGE : new long[pageRows * newRowWords];
      for (int index = 0; index < pageRows; index++) {
        int end = index + 1;
        System.arraycopy(pages[page], index * rowWords, widened, index * newRowWords, 1 + keyWords);
        System.arraycopy(
            pages[page], end * rowWords - width, widened, end * newRowWords - width, width);
      }
      pages[page] = widened;
    }
    keyWords = newKeyWords;
    rowWords = newRowWords;
    usedRows.stream().forEach(this::maybeInlineKey);
  }

  private void maybeInlineKey(int row) {
    if (getKeyTag(row) == LONG_KEY_TAG && getKeyLength(row) <= getInlineKeyBytes()) {
      ByteWriter key = new ByteWriter();
      copyKey(row, key);
      longKeys.removeKey((int) getPage(row)[getRowOffset(row) + 1]);
      getPage(row)[getRowOffset(row)] &= ~((long) LONG_KEY_TAG << KEY_TAG_SHIFT);
      writeKey(row, key.getArray(), 0, key.size());
    }
  }

  /** Reads from up to three cache lines, which cover a row of 17 words. */
  private long touchRow(int row) {
    long[] page = getPage(row);
    int start = getRowOffset(row);
    return page[start] + page[start + rowWords / 2] + page[start + rowWords - 1];
  }

  private boolean matchesKey(int row, byte[] key, int offset, int length) {
    if (getKeyTag(row) != computeKeyTag(length)) {
      return false;
    }
    long[] page = getPage(row);
    int start = getRowOffset(row);
    if (length > getInlineKeyBytes()) {
      return page[start + 2] == length
          && longKeys.matchesKey((int) page[start + 1], key, offset, length);
    }
    long difference =
        (page[start + 1] ^ readKeyWord(key, offset, length, 0))
            | (page[start + 2] ^ readKeyWord(key, offset, length, 1));
    for (int word = MIN_KEY_WORDS; word < keyWords; word++) {
      difference |= page[start + 1 + word] ^ readKeyWord(key, offset, length, word);
    }
    return difference == 0;
  }

  private int allocateRow() {
    int row = usedRows.nextClearBit(freeRowFloor);
    usedRows.set(row);
    freeRowFloor = row + 1;
    rowCount++;
    int page = row >>> pageShift;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
      pageRowCounts = Arrays.copyOf(pageRowCounts, pages.length);
      Arrays.fill(pages, page, pages.length, NO_PAGE);
    }
    pageRowCounts[page]++;
    if (pages[page].length <= getRowOffset(row)) {
      pageCount += pages[page].length == 0 ? 1 : 0;
      int pageRows = page == 0 ? Math.max(FIRST_PAGE_MIN_ROWS, 2 * row) : rowsPerPage;
      pages[page] = Arrays.copyOf(pages[page], pageRows * rowWords);
    }
    return row;
  }

  private void freeRow(int row) {
    Arrays.fill(getPage(row), getRowOffset(row), getRowOffset(row) + rowWords, 0);
    usedRows.clear(row);
    freeRowFloor = Math.min(freeRowFloor, row);
    rowCount--;
    int page = row >>> pageShift;
    if (--pageRowCounts[page] == 0) {
      pages[page] = NO_PAGE;
      pageCount--;
    }
  }

  private long getDenseRowLimit() {
    return (long) rowCount + rowCount / 8 + rowsPerPage;
  }

  private int getRowOffset(int row) {
    return (row & (rowsPerPage - 1)) * rowWords;
  }

  private int getUpperHash(int row) {
    return (int) (getPage(row)[getRowOffset(row)] >>> 32);
  }

  private int getKeyTag(int row) {
    return (int) getPage(row)[getRowOffset(row)] >>> KEY_TAG_SHIFT;
  }

  private int computeKeyTag(int keyLength) {
    return keyLength > getInlineKeyBytes() ? LONG_KEY_TAG : keyLength + 1;
  }

  private static long readKeyWord(byte[] key, int offset, int length, int word) {
    return ByteWords.readPrefix(key, offset + word * Long.BYTES, length - word * Long.BYTES);
  }
}
