package dev.braid.state.table;

/**
 * The words and blobs that were inserted into the rows of an existing table. Older entries lack
 * some or all of them, and the missing ones are zero or null. The ranges only grow, at their ends.
 */
public record RowExtension(int firstWord, int endWord, int firstBlob, int endBlob) {
  public int countWords() {
    return endWord - firstWord;
  }
}
