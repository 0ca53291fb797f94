package dev.braid.cli.load;

/**
 * One Pollenfeed event.
 *
 * @param seller the number in {@code seller_id}
 * @param item the number in {@code item_id}, unique among all sellers
 * @param amountCents negative for a refund
 */
public record Event(
    long id,
    long timestampMillis,
    EventType type,
    int seller,
    int item,
    int user,
    long amountCents) {
  public static final int ITEMS_PER_SELLER = 20;
  public static final String SELLER_PREFIX = "s-";
  public static final String ITEM_PREFIX = "SKU-";

  public Event withAmountCents(long newAmountCents) {
    return new Event(id, timestampMillis, type, seller, item, user, newAmountCents);
  }
}
