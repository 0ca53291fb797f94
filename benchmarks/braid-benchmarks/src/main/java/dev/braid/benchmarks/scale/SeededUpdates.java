package dev.braid.benchmarks.scale;

import dev.braid.cli.Json;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import java.nio.charset.StandardCharsets;

/**
 * Clicks on seeded keys, so that owners must read rows that are only on disk or in the store.
 * Update {@code index} goes to row {@code index / ownerCount} of owner {@code index % ownerCount}
 * in both views, so no row gets two.
 */
record SeededUpdates(int ownerCount, int updateCount) {
  static Event createEvent(long index) {
    return new Event(index, 0, EventType.CLICK, 0, 0, 0, 0);
  }

  /** Encodes a result of {@link #createEvent}. */
  byte[] encodeEvent(Event event) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", "click")
        .put("seller_id", formatKey(View.SELLERS, (int) event.id()))
        .put("item_id", formatKey(View.ITEMS, (int) event.id()))
        .toString()
        .getBytes(StandardCharsets.US_ASCII);
  }

  String formatKey(View view, int index) {
    return new SeededRows(view, index % ownerCount, ownerCount).formatKey(index / ownerCount);
  }

  /** Returns the index of the update that has {@code key}, or -1. */
  int findUpdate(View view, String key) {
    long index = SeededRows.decodeIndex(key, ownerCount);
    return index >= 0 && index < updateCount && formatKey(view, (int) index).equals(key)
        ? (int) index
        : -1;
  }

  /** Returns the number of rows, from row 0 on, that get an update in at least one owner. */
  int countUpdatedRows() {
    return (int) ((updateCount + ownerCount - 1L) / ownerCount);
  }

  /** Returns a seeded row as it must be after all updates. */
  Row createFinalRow(View view, int owner, int number) {
    Row row = new SeededRows(view, owner, ownerCount).createRow(number);
    return (long) number * ownerCount + owner >= updateCount
        ? row
        : new Row(
            row.clicks() + 1, row.carts(), row.payments(), row.revenueCents(), row.version() + 1);
  }
}
