-- Per-seller and per-item counters of a live-shopping platform.
CREATE SOURCE events (
  ts           TIMESTAMP,              -- epoch milliseconds or ISO 8601
  type         VARCHAR NOT NULL,
  seller_id    VARCHAR NOT NULL,
  item_id      VARCHAR NOT NULL,
  user_id      VARCHAR,
  amount_cents BIGINT
) WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'events', format = 'json');

CREATE MATERIALIZED VIEW sellers AS
SELECT seller_id,
       COUNT(*) FILTER (WHERE type = 'click')   AS clicks,
       COUNT(*) FILTER (WHERE type = 'cart')    AS carts,
       COUNT(*) FILTER (WHERE type = 'payment') AS payments,
       COALESCE(SUM(amount_cents) FILTER (WHERE type = 'payment'), 0) AS revenue_cents
FROM events GROUP BY seller_id;

CREATE MATERIALIZED VIEW items AS
SELECT item_id,
       COUNT(*) FILTER (WHERE type = 'click')   AS clicks,
       COUNT(*) FILTER (WHERE type = 'cart')    AS carts,
       COUNT(*) FILTER (WHERE type = 'payment') AS payments,
       COALESCE(SUM(amount_cents) FILTER (WHERE type = 'payment'), 0) AS revenue_cents
FROM events GROUP BY item_id;

CREATE SINK seller_results FROM sellers
WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'seller-counters');

CREATE SINK item_results FROM items
WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'item-counters');
